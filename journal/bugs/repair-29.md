# repair-29: A holder used up its wait for the honest members before it could reach them

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A holder was cut off for four graces, or its cohort's earlier members were all full. Five liars then gave receipts, and it dropped the last copy at its first try, while the two honest members were away.

**Cause.** The wait of [repair-24](repair-24.md) ran by the clock and for the cohort as a whole, whoever could be asked.

**Fix.** The three further graces begin again whenever the holder cannot find a cohort or hears at most f of its members. If copies are still there when the whole wait is over, a later term's members are waited for afresh. The holder keeps on disk the term in which its wait ended, so that this holds after a restart too.

**Cost.** A release can come later. For members who are seated during the wait, see [repair-33](repair-33.md). A grace that an older program began starts again.

**Test.** `TestAHolderDoesNotSpendItsPatienceBeforeItCanReachTheMembers` in `internal/protocol/peer/repair`.
