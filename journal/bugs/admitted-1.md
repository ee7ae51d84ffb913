# admitted-1: Empty blocks were free, so a collection with any quota could fill every member's disk

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A collection with a quota of 1 MB wrote 7,500 empty blocks. Disks of 16 MB were then full, and other collections could not write.

**Cause.** A change of size 0 passed every check, and only content was weighed. A revision takes about 2 KB of disk besides.

**Fix.** Every revision and every pending proposal weighs its size and 2 KiB, at the member, in its cohort's limit and in the stewards' census. Over the quota only what makes room passes: a tombstone over a live block, with at most eight tries, and an order to prune as in repair-9. A member may lack the unfinished write that is being deleted, so other tombstones pass too, up to a quarter of the quota and 512 KiB at most.

**Cost.** A quota holds less: a block of 4 KB counts as 6. Over the quota, only so many names that are absent or deleted can be deleted without a wait (store-7). The store's index has version 5; one of version 4 is brought up to date without a rebuild.

**Test.** `TestEmptyBlocksCannotFillDisksBeyondTheirQuota` in `e2e/outside`, `TestLargeUnfinishedWritesSpendAQuotaUntilTheyArePruned` in `e2e`, and `TestWhatMakesRoomCannotBeUsedToTakeIt` and `TestASpentCollectionMayDeleteWhatAMemberLacksButNotWithoutEnd` in `internal/protocol/peer/quota`.
