# store-7003: On full stores the retention never began

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** Seven peers were filled to their `--max-disk`. Prunes succeeded, but got no stamps, so `gc` freed nothing and writes stayed refused.

**Cause.** An order could use the store's reserve, and its stamp could not. One refused stamp also ended its batch. Beyond that, orders could use up all the room that their erasures and the compaction needed.

**Fix.** Each step may use more of the reserve than the one before, and a batch goes on past a stamp that finds no room. See [the way out](../way-out.md).

**Cost.** Stamps can take a store past `--max-disk`, by one for each revision, and erasures by another 64 MiB until they are compacted. On a disk that is itself full, orders stop at two segments of free room, and not at half of one.

**Test.** `TestOrdersThatAFullStoreHasTakenAreStampedAndCarriedOut` and `TestAStoreThatIsFullOfProofsStillNotesWhatBecameOfTheirStamps` in `internal/storage/store`, and `TestAnOrderIsStampedThoughTheRestOfItsBatchFindsNoRoom` in `internal/protocol/peer/repair/stamp`.
