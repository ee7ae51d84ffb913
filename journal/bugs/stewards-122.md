# stewards-122: A dead convict or leaver was never missed, and its cohort waited a quarter of an hour for it

Status: fixed.

**Found by.** An attack on [stewards-121](stewards-121.md), on the real programs.

**How it showed.** Three members were killed, and the stewards voted one of them out. The cohort refused reads and writes for as long as it was watched, where it is back after 26 s without the vote. It was the same if two members were dead, and a third died or was stopped in the last handover of its `leave`.

**Cause.** The stewards did not listen for convicts, nor for leavers without a seat. So the ledger counted them among the old members who could still hand over, and gave the handover its full time.

**Fix.** The stewards listen for both while a handover needs one of their terms. A convict that a quorum of them do not hear is missed like anybody else. One that is running is still waited for. In the trial's four cases, writes were back after 22 to 26 s.

**Cost.** Each look for silent peers also passes over the cohorts. The ledger's rules stay at version 4, as for [stewards-90](stewards-90.md), and the hash that `TestTheRulesDoNotChangeUnderOneVersion` pins has changed with them.

**Test.** `TestAConvictOrLeaverThatAHandoverNeedsIsMissedOnlyIfItIsDead` in `internal/protocol/steward/ledger`, and `TestEvictingADeadMemberDoesNotHoldUpItsCohort` in `e2e/outside`, with `-long`.
