# stewards-7201: Time in which the stewards have no quorum counts as retention

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** With two of four stewards killed, or all paused, `cancel` exited with 4. The first `gc` afterwards erased a block 6 to 9 s into a retention of 30 s. An added recovery key likewise could no longer be withdrawn. That breaks P97.

**Cause.** A leap was noted only when the wall time gained on the running time. A live steward counts running time though no block is made.

**Fix.** From level 8 [a long gap between two blocks is a leap too](../leaps.md#stalls), and members count no date from a steward that is in such a gap.

**Cost.** Each stall lengthens the waits that cross it by up to a lease more than it lasted. A machine so busy that a block is a lease late makes a stall too.

**Test.** `TestNoStallShortensTheWaitOfARecoveryKeyOrAnOrder` in `internal/protocol/steward/ledger`; `TestFromLevel8ALeaseSaysThatNoBlockHasComeForLong` in `internal/protocol/steward/stewardship`; `TestAMemberCountsNoDateThatHasRunOnInAStall` in `internal/protocol/peer/membership`.
