# store-120: Peers that are stopped in the middle of a large prune keep half of it without the order, and then differ for good

Status: fixed.

**Found by.** A trial of the core's promises, on the real programs.

**How it showed.** Seven peers were killed while they pruned a block of 30,000 or 45,000 revisions. Each came back with a different number of them, and none had the order. Repair never ended, saved revisions were absent with no order in the log to say why, and with local timers the cohort was written off.
In a test, a full disk, a failed write and a failed read of the index did the same, with no crash, to a block of 1,200 revisions. Any prune of more than a page, which is 512 revisions, was open to that.

**Cause.** So as not to hold up readers, the store dropped a long history a page at a time before it logged the order, and counted what it had dropped as pruned. The index could be saved meanwhile, or the order could be refused. Each member then refused the revisions that the others still had, and had no order to show them.

**Fix.** Nothing is pruned until the order's record is applied. That drops the first page, and notes in the index where to go on. The call that brought the order drops the rest, still a page at a time. The index is saved only after the log has been synced, so it never has a part of a prune without the order.
A start finishes any prune that is noted, so does the removal of its order, and upkeep goes on with one whose call has failed.

A store that an earlier release left in this state stays so until the block is pruned again. It was at first made to rebuild its index, which caused [store-121](store-121.md).

**Cost.** The index has one new kind of key, which exists only during a large prune. After a crash in a large prune, a start does the rest of the prune before it serves, at about a second for 100,000 revisions.
A disk that is too full even for the order no longer frees anything by it, as was always so for a short history.

**Test.** `TestAPowerCutAtAnyWriteOfALargePruneLeavesAllOfItOrNone`, `TestAnOrderThatTheDiskRefusesPrunesNothing`, `TestAFailedReadOfTheIndexLeavesNoPruneHalfDone` and `TestAPruneThatWasLeftHalfDoneIsFinished` in `internal/storage/store`.
They replace `TestWhatAnUnfinishedPruneHasDroppedIsNotTakenBack`, which demanded the faulty state: that a store which had refused an order should call revisions pruned. Its purpose was that a store should not take back what it has dropped, and the fourth of these tests still checks that.
