# writes-20: A merge could leave a revoked writer's proven proposal behind

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test. The halves of a merge had the same term, as they do after a split. One member had taken over in only one half, and two liars hid a proposal in the other. The merge dropped it, so a condition could have held though that proposal had been read.

**Cause.** A handover matched a member's answer to an old term by the term's number alone. So its last answer counted for both halves, and it passed for ready in both.

**Fix.** An answer counts only for the prefix that it was asked about.

**Cost.** None.

**Test.** `TestAMemberThatWasReadyInOneHalfOfAMergeDoesNotSpeakForTheOther` in `internal/protocol/peer/cohort`.
