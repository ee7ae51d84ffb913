# archive-310: `put` can still replace a folder in a gap, or one that `add --replace` saves just then

Status: open.

**Found by.** It was admitted when the check was built. Listed as `K5`.

**How it showed.** A folder that was added between a `put`'s look at the name and its write was replaced without `--replace`, and so it was by the gateway's `PUT`. So is a folder if gaps hide both it and its entry in the list, unless the list's gap is open and the home has seen that entry. Once both gaps are written off, an empty tree or a lone file can cover it too. That breaks P43. The folder stays as an older revision.

**Cause.** The write had no condition. Where gaps hide both, nothing tells the name from a new one.

**Fix.** In part. An unused name is written on condition that it is still unused. If that writes nothing, the name is read again, and written plainly unless it is a folder, since a plain write is the way out of [writes-5](writes-5.md) and [writes-464](writes-464.md). On seven peers over loopback:

| condition | a racing `put` and `add` both succeed | unknown outcomes, 3 `put`s racing for a new name | 8 racing |
|---|---|---|---|
| none | 13 of 100 | 0 of 150 | 0 of 400 |
| **on an unused name** | 0 of 100 | 8 of 150 | 3 of 400 |
| on every name | 0 of 100 | 4 of 150 | 45 of 400 |

The last was taken out. It would burden every write to a busy block, and only `add --replace` can make a folder of a block. So that race is left, and so is one with the plain write after a refused condition. `Archive.PutBlock` in Go cannot pass a condition, and `PutBlockWith` does.
In a gap there is no condition either, since it would clash with whatever returned. To refuse where gaps hide both would stop the plain writes that P32 promises, and the adding again of P38.

**Cost.** A `put` to an unused name takes a round trip more, and a large one two. Racing ones can end with exit code 6, as above. `--replace` and `?replace` avoid both.

**Test.** `TestAPutToAnUnusedNameYieldsOnlyToAFolder` in `archive`. `TestAFolderThatIsAddedDuringAPutIsNotReplaced` shows a write without a condition, and is expected to fail.
