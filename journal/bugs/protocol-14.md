# protocol-14: One liar could drag out a handover for as long as it liked, if a revocation had cut a write short

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Two honest members had a revoked writer's unfinished write, and a liar listed one proposal to a page. The handover took 19 minutes.

**Cause.** Fewer witnesses would do only once every member had finished or failed, and the liar did neither.

**Fix.** That of handover-2. The wait is measured from when t members have been merged, which the honest can bring about alone.

**Cost.** None.

**Test.** `TestOneLiarCannotDragOutAHandoverThatMeetsARevokedWritersProposal` in `internal/protocol/peer/cohort`.
