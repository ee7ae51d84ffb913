# verdict-103: `where` called a file lost if its only holders were busy at that moment

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. A block's only holder showed its proof, and said once that it was too busy to send its copy. `where` found no holder.

**Cause.** A busy member was not asked again, and [verdict-100](verdict-100.md) doubts the answer only if more than f are busy.

**Fix.** If nobody else holds the block, a busy member is asked once more after a second. If it is still busy, or a member that has answered before is too slow or silent, the text calls the file unknown and not lost, with a warning, and the JSON names it in the new list `unknown`.
The file also stays in the JSON's `lost`, which means lost or out of reach, and the exit code stays 0. The asker cannot tell a busy holder from a liar, so otherwise one liar could empty that list or withhold it for ever.

**Cost.** While a member is busy, each name that nobody else holds takes a second longer. One liar can have a real loss marked as unknown, and can double the wait that [verdict-61](verdict-61.md) allows it for a lost chunk.

**Test.** `TestABlockIsNotLostBecauseItsOnlyHolderIsBusyOnce` and `TestAMemberThatStaysBusyLeavesALossUnknownAndCannotWithholdTheAnswer` in `internal/protocol/client/survey`, `TestWhereDoesNotCallAFileLostWhoseFateIsUnknown` in `internal/app/cli`, and `TestALossAboutWhichAMemberIsNotHeardIsUnknownAndStillListed` in `archive`.
