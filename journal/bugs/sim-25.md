# sim-25: Two liars who withheld their pieces could cost a fast writer more than a second copy of the block

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** On busy cores, `TestASlowWriterSendsALargeBlockOnceAndLiarsCannotStopIt` failed about once in seventy runs, with up to 2.7 bytes sent for each, where 2 are allowed.

**Cause.** A fast writer makes up for members that have no uplink to spare, by sending each member what it could not get. It did that for a liar's pieces too, until more than f members had accused that liar. How many copies left before then depended on the order of their reports.

**Fix.** While at most f members have failed their fellows, and none of them has only said that it is busy, the writer sends one more copy, and the others pass it on.

**Cost.** Such a write may take one more exchange between members.

**Test.** `TestLiarsWhoWithholdCostOnlyOneMoreCopyForTheHonest` in `internal/protocol/client/upload`.
