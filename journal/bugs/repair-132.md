# repair-132: A member with thousands of stuck revisions reported further ones as lost at once

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. A member had reported 2,100 losses. A revision whose six holders were busy was then reported within the day, and a new proof before its writer had had the wait that [repair-34](repair-34.md) relies on.

**Cause.** Beyond 2,048 stuck revisions, a member guessed since when each was missed, from the oldest in its seat. [repair-121](repair-121.md) only made the guess better.

**Fix.** The guess is gone. A member times up to 8,192 revisions, each by itself, and one that has been reported gives up its place. The rest begin their wait when they get a place, which each holds for at most about 25 hours of trying, unless the ledger is not taking the member's reports.

**Cost.** Up to about 2 MB of memory. More than 8,192 losses at one member are reported in turns, and while that many revisions are held up by busy members, a further loss there waits for a place.

**Test.** `TestAnOldLossDoesNotUseUpTheDayForWhichManyOthersAreVouchedFor`, `TestANewProofIsNotOverdueBecauseManyOldOnesAre` and `TestEveryLossIsReportedThoughTheyAreTooManyToTimeAtOnce` in `internal/protocol/peer/repair`. The first two used to set the guess's fields by hand, and the first required that a revision be reported at its first miss. They now play their cases with real revisions. Neither fills every place any more, so `TestARevisionThatCannotBeTimedYetIsNotReported` does.
