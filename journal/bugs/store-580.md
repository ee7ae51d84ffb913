# store-580: A damaged mark at three members had a whole cohort written off

Status: fixed.

**Found by.** An independent test of the fix of [store-384](store-384.md).

**How it showed.** `store.mark` was damaged at three members of a cohort. Each took a new id at its next start, and the cohort was written off, though every store was whole.

**Cause.** "Could not find out" was taken for "it is a backup", though the stewards could have said. The file also had no checksum, so eight other bytes passed for a higher mark, in `df229703` too.

**Fix.** The peer reports the damage and leaves the store to the stewards, who must answer before it votes or hands over in any case. It tells them the lowest mark until then, since a steward that remembers nothing repeats what it is told.
The store takes a new id if it is short of their mark, or if they have none. The damaged file stays until then, so a restart finds the same doubt.
A second file, `store.mark.checked`, has the mark with a checksum. `store.mark` stays as `df229703` reads it. A store that has reached only the lower of the two is left to the stewards as well.

**Cost.** One more small file, and one more write a second without a sync. With a damaged mark, a backup that lacks only the last heartbeat passes for a crash, as that of a whole home does. At the first start after the upgrade there is no checksum yet, and any eight bytes are believed.

**Test.** `TestAMarkThatCannotBeReadIsNotTakenForNone` in `internal/peer`, and `TestAStoreWhoseMarkIsLostKeepsItsIDOnlyIfTheStewardsVouchForIt` in `internal/protocol/peer/membership`.
