# repair-32: Two liars could hide the loss of a revision that was held back and then saved after all

Status: fixed. [Certificates](../certificates.md) have since replaced lateness, and the tests of its promises have gone with it.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A writer held a proof back, and the members found that it was never saved. The writer then gave the bytes while one honest member was away, and they were lost before that member could fetch them. It and two liars said "never saved", and no honest member reported the loss.

**Cause.** "Never saved" was an observation, which a later acknowledgement could make untrue. A member believes f+1 others who have found it, since one of them is honest, and that one could be out of date.

**Fix.** To say that a revision came late is now a promise, which is on disk before it is given. The member keeps and serves the bytes if they come, but does not acknowledge the revision once it is superseded. So those who made the finding cannot save it afterwards, and the writer is told that its outcome is unknown. Also, a member that has had the bytes believes nobody who says "never saved". That covers those who made no promise, for as long as they stay seated; the rest is [repair-34](repair-34.md). We had first tried believing only t members, which brought back [repair-26](repair-26.md).

**Cost.** A write that has been overtaken can end as unknown if its bytes reach a member long after its proof. A member makes no promise in the first quarter of a handover's wait, which is nearly four minutes with the public timers. Each acknowledgement looks up one note. A block's newest revision is always acknowledged, or conditional writes could never follow it.

**Test.** `TestAWriterThatComesBackSavesWhatWasReportedAsUnbacked`, `TestAMemberThatMissedALateSaveCannotHelpLiarsToHideItsLoss` and `TestNewcomersThatHaveAcknowledgedARevisionDoNotBelieveThatItWasNeverSaved` in `internal/protocol/peer/repair`.
