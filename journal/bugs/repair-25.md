# repair-25: A member that was catching up reported a clash that was none

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A lost revision came back to the cohort, and a later one was then saved on top of it. A member that had missed both got the later one first, and reported a clash.

**Cause.** The fix for [writes-6](writes-6.md) went by any finished handover. One that came before the later write says nothing about what the cohort had when it made that write.

**Fix.** The handover must be to a later term than that of the write. Within the write's own term, its voters report a real clash.

**Cost.** None.

**Test.** `TestAMemberThatCatchesUpWithinOneTermReportsNoClash` in `internal/protocol/peer/repair`.
