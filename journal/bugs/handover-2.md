# handover-2: A long handover came to believe one liar's forgery, though six honest members were handing over

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A newcomer's line dropped for a moment during a long handover. It then carried over a revoked writer's proposal that one member had listed.

**Cause.** Fewer witnesses would do once every member had been tried, and a member counted as tried for good after one failure.

**Fix.** The wait for more witnesses now begins only when t members have been merged, and lasts a lease and as long again as that took. Failures play no part, and fewer witnesses will do only for a block that still lacks t members.

**Cost.** A handover that does need fewer witnesses can take twice as long as its copying, and a lease.

**Test.** `TestALongHandoverDoesNotComeToBelieveALoneLiar` in `internal/protocol/peer/cohort`.
