# writes-4: A revoked writer and a liar could still write at the end of the term in which the writer was revoked

Status: fixed.

**Found by.** The review from outside of `b1b6fac` listed it, among what the documents had already admitted. Who first found it was not recorded.

**How it showed.** One member listed a revoked writer's proposals, and two others were dead when the term was handed over. The proposals were carried over, and a conditional write finished them. Within f, the same could happen to a block on which that writer had left an unfinished write at one or two honest members. It could happen in a later term too, after an unrelated change to the collection, or if too few honest members had wholly taken over.

**Cause.** Nothing in a signature says when it was made, so a forgery can look just like a proposal that was proven and read. Handovers and conditional writes thought that they had to finish it or drop it, and as a last resort they believed fewer than f+1 members.

**Fix.** There is no last resort. Members name the pending proposals beneath their highest, so when all answer, a proposal has f+1 witnesses or t members that lack it. One that has neither stays in doubt: a conditional write is refused, and a handover carries it over with a note that the member is no witness for it. That holds in every term, so it covers the later terms as well. A former member now stops handing over once it has dropped any proposal that it would have named. [The decision](../revocation.md) has the argument.

**Cost.** Promises and lists of pending proposals have a new field, in version 5 of the protocol. A store keeps a small note for ever for each block on which it has taken over a proposal in doubt. Where a forgery, or a genuine write with too few witnesses, used to be finished, conditional writes to that block are now refused until it is written without a condition (writes-5).

**Test.** `TestARevokedWriterCannotWriteInTheTermOfItsRevocation` and `TestAnUnfinishedWriteToTheSameBlockIsNoCoverForAForgery` in `internal/protocol/peer/cohort`; `TestAProposalInDoubtIsNeitherFinishedNorPassedOver`, `TestAWriteThatWasCutShortIsNoCoverForAForgery`, `TestAForgeryDoesNotMakeAWriteGiveUpOnFarMembers` and `TestAProvenProposalBeneathOthersIsNotPassedOver` in `internal/protocol/client/quorum`.
