# sim-21: A peer that lost one page of a large registry began it again, and might never vote

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test of the fix of writes-17. The registry had sixty pages, and every tenth request was lost. The peer's term never opened.

**Cause.** A peer noted its place in a steward's registry only after the last page, and it fetches the whole registry at every start.

**Fix.** It keeps its place after each page, and goes on from there. A walk still counts towards a lease or a handover only once it has ended, since an entry that changes moves to the end.

**Cost.** None.

**Test.** `TestAPeerKeepsUpWithALargeRegistryOverASlowAndLossyLine` and `TestAWalkOfTheRegistryCountsOnlyOnceItHasEnded` in `internal/protocol/peer/membership`.
