# writes-23: A failed read of the index could make a member a witness for a forgery

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test. A member had a write that a revocation had cut short. In a handover a liar listed a forgery beneath it, and a few reads of the index failed. The member took the forgery over and vouched for it, so with two liars it had enough witnesses.

**Cause.** A revoked writer's proposal was not doubted if the member had a higher one, but it stayed in the queue. It was to be passed over there for the same reason, and a failed read counted as having nothing higher.

**Fix.** A revoked writer's proposal is never queued on a source's word alone.

**Cost.** None.

**Test.** `TestAFailedReadDoesNotMakeAMemberAWitnessForAForgery` in `internal/protocol/peer/cohort`.
