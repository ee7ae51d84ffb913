# writes-21: A member that took over late could help to pass over a revoked writer's proven proposal

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test with two liars. A member missed one term, and was ready in the next. It had passed over a proven proposal of an earlier term for a higher one, which only a liar had shown. The writer was then revoked, and a slower newcomer dropped both.

**Cause.** That member counts as ready in the term that it missed. Since it had nothing from before that term, it was taken to show that nothing had been proven then.

**Fix.** A member speaks for earlier terms only if it has nothing higher at all, of whatever term.

**Cost.** A block stays in doubt a little more often, if honest members have a revoked writer's unfinished writes of several terms for it.

**Test.** `TestAMemberThatHasOnlyALaterProposalDoesNotSpeakForEarlierTerms` in `internal/protocol/peer/cohort`. `TestNoHistoryFinishesAForgeryOrPassesOverAProvenProposal` in `internal/protocol/client/quorum` tries the whole rule on random histories, but this case is too rare for it.
