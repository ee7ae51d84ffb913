# writes-11: A late member could be ready without a proven proposal, which a conditional write could then pass over

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A former member dropped a proposal that it had voted for, since the new term had long been open. A member that took over only then counted it among its t, and was ready without the proposal. With two liars, that member could have made a conditional write pass over a revoked writer's proposal that had been proven (reasoned).

**Cause.** The fixes of admitted-2 and handover-1 take one honest member's word for all earlier terms. That is right only if every ready member has all that those may have proven.

**Fix.** A former member notes that it is about to drop a block's highest proposal. From then on it does not list its proposals for the handover to that term, so a late member needs t others.

**Cost.** A member that is later than the grace period may be unable to vote until the next term, just as if those former members had left.

**Test.** `TestALateMemberDoesNotTakeOverFromOneThatHasDroppedItsProposals` in `internal/protocol/peer/cohort`.
