# store-481: A writer with a changed program can pass its quota with proposals that it sends to under five members

Status: open. Listed as `K21`.

**Found by.** It was admitted before, and had no test.

**How it showed.** Members keep four quotas in all, and the count is zero. That breaks P25. On a large network a writer can also hide the limits of up to 32 cohorts, which the test does not show.

**Cause.** A cohort counts for what five members say, so that liars cannot inflate it. See [the decision](../quota.md).

**Fix.** None has been tried. Members could show the signed proposals.

**Cost.** None.

**Test.** `TestProposalsThatAreSentToFourMembersAreCounted` in `internal/protocol/peer/quota`.
