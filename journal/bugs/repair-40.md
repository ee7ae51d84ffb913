# repair-40: A holder whose last page was exactly full waited three days for a silent member

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A holder had 512 strays in one cohort, and one member took none. With the public timers they stayed for three more graces, and not for about 40 minutes.

**Cause.** A full page was never taken for the last, and no page came after it. Only the last page counts a sweep towards the wait, and settles the proposals.

**Fix.** The holder reads one entry more than a page.

**Cost.** None.

**Test.** `TestAHoldersWaitEndsThoughItsLastPageIsFull` in `internal/protocol/peer/repair`.
