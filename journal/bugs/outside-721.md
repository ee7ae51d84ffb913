# outside-721: After a rollback, `up` took a replaced steward whose port had moved for lost

Status: fixed. It was what [outside-622](outside-622.md) had left.

**Found by.** It was admitted before, and had no test.

**How it showed.** `up` warned of a steward that was there. If that one then lost its folder, the others were told to go on without the founder's key, and the network did not resume.

**Cause.** `up` found a successor only by its address. `df229703` moves a port that is taken, and writes `layout.json` without the successor.

**Fix.** `up` first looks for the key of the node's folder in each change of council, and goes by the address only if that is not there.
A folder that is lost before any later release has resumed the network leaves neither to go by, which is [outside-724](outside-724.md).

**Cost.** None.

**Test.** `TestAStewardThatWasReplacedIsKnownAfterARollbackHasMovedItsPort` in `internal/app/localnet`.
