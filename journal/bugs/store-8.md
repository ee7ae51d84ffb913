# store-8: A file that was missing while the disk was full, or had a bad sector, cost revisions in other files

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a random test of faults that overlap. A file with a charter was missing at a start on a full disk, and after the next restart the revisions that used it were deleted. And bytes in a file that came back were deleted, if their proof had been set aside while it was away.

**Cause.** Without room, only the index had the rescued charter, while the log went on to record that the loss had been dealt with. In the second case, replaying the removal of the damaged proof dropped bytes that its note had known nothing of.

**Fix.** A record that the log has refused is owed, and the log takes no other before it. So a replay finds either that record, or the damage that called for it. A replay also sets aside the bytes of any proof that was set aside.

**Cost.** A store that has had a loss on a disk with no free byte needs a little room before it can do anything, even compact.

**Test.** `TestFaultsThatOverlapAndPassCostNothing` in `internal/storage/store`. It runs 304 seeds, and has passed 25,000.
