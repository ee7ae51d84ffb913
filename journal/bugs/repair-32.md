# repair-32: Two liars can hide the loss of a revision that was held back and then saved after all

Status: open. We tried to have members believe only t others, and never f+1. That mends this, but three newcomers then report a loss of what was never saved, which is [repair-26](repair-26.md) again and takes only one liar.

**How it showed.** A writer held a proof back, and the members found that it was never saved. The writer then gave the bytes while one honest member was away, and they were lost before that member could fetch them. It and two liars said "never saved", and no honest member reported the loss.

**Cause.** A member believes f+1 others who have found that a revision was never saved, since one of them is honest. That one may be out of date.

**Fix.** None.

**Cost.** None.

**Test.** `TestAMemberThatMissedALateSaveCannotHelpLiarsToHideItsLoss` in `internal/protocol/repair`.

**Meanwhile.** If a writer finishes a write long after a newer one, and its bytes are then lost, two lying members can keep the verdict at `degraded` in place of `damaged`; look into a `degraded` that does not end.
