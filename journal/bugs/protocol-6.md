# protocol-6: Any writer could stop all writes in a cohort at each handover, with small proposals that it never published

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** 2,000 empty proposals at three members made a handover take 2m41s at 80 ms. On real processes the cohort saved no write for 31 s and got a gap, with every member up.

**Cause.** A handover fetched the bytes of each pending proposal in a round trip of its own, even if there were none, and no quota counted such proposals.

**Fix.** Empty proposals are not fetched, and others come 64, or 1 MiB, to a request. So a handover takes time by the bytes that are pending, which count against the quota (admitted-1). Nothing bounds those of a collection that was invited with no quota, and a large pile is slow whatever the quota ([store-16](store-16.md)).

**Cost.** One new message, `FetchPending`.

**Test.** `TestOneWritersEmptyProposalsCannotHoldUpAHandover`, `TestOneWritersSmallProposalsCannotHoldUpAHandover` and `TestOneWritersMiddlingProposalsCannotHoldUpAHandover` in `internal/protocol/peer/cohort`, and `TestAWritersUnfinishedProposalsDoNotStopItsCohort` in `e2e`.
