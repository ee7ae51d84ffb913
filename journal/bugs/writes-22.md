# writes-22: A write that members had forgotten could be told of a conflict, though it had taken effect

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test. It is the case of [writes-15](writes-15.md), but the writer heard from the members again only after twelve minutes, or after a prune had removed its revision.

**Cause.** Members that lack a write were taken never to have voted for it. But a superseded proposal expires after ten minutes, and a prune removes proven ones.

**Fix.** A member that has pruned the revisions which the write tried for does not say that it lacks the write. Five minutes after its first proposal, the write no longer goes by what members lack.

**Cost.** In those two cases a write that has lost a race ends with an unknown outcome.

**Test.** `TestMembersThatHaveForgottenAWriteDoNotShowThatItFailed` in `internal/protocol/client/quorum`.
