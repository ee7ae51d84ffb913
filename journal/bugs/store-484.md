# store-484: Anyone's listings can push a large collection's names out of a member's 128 MiB, and one that was too large is refused until a restart

Status: fixed. Listed as `K25`.

**Found by.** It was admitted before, and had no test.

**How it showed.** The next listing reads a record for each block again. That goes against P86. The test does not show the refusal.

**Cause.** Names are kept only in memory. See [the decision](../catalogue.md).

**Fix.** Once the 128 MiB are in use, further names go into the index, and a listing merges the two. Nothing is pushed out, and no collection is too large. A block's keys are deleted with the block.
Only the list in memory says that it is complete, so the index keeps its version, and `df229703` passes over those keys.
A store that is nearly full, or cannot save its index, still drops lists, since a stranger must not fill its disk. It tries a collection that was too large again as soon as one of its blocks has left.

**Cost.** About 100 bytes and twice the name on disk for each name that does not fit, and one more lookup in the index when a block leaves. A restart still reads the names from the log.

**Test.** `TestListingOneCollectionDoesNotPushOutTheNamesOfAnother` and `TestNamesThatDoNotFitInMemoryAreListedAndLeaveWithTheirBlocks` in `internal/storage/store`. The second also adds up the names that are in memory. `TestNamesTakeBoundedMemoryAndAreNeverCutShort` now has a disk with no room, and also checks that the refusal ends.
