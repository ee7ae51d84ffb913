# writes-6002: A paused `gc` erased what `cancel` had brought back

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** `gc` was paused with the votes for an erasure. The block was written again, `cancel` succeeded, and the old revisions were read. `gc` went on, and they were gone.

**Cause.** A store erases when it is shown the proof, whoever brings it. The plain write had covered the erasure, so neither the log nor the cancel's reservation showed it.

**Fix.** Members keep a vote for an erasure when it is superseded, and hand it over. A cancel asks for those, and first carries out one that may have had its votes. So it brings back only what will stay. [Late writes](../late-writes.md) has the options.

**Cost.** A cancel of standing orders takes two more round trips. One that meets a begun erasure does not bring those revisions back, though their bytes were still there. A handover reads the superseded proposals of its cohort.

**Test.** `TestAnErasureThatMayHaveItsVotesIsShownAfterItHasBeenSuperseded` in `internal/protocol/client/quorum`, and `TestACancelBringsBackNothingThatABegunErasureWouldTake` in `internal/protocol/client/reclaim`.
