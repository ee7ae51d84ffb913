# repair-37: Sweeps in quick turn used up a holder's wait for the honest members in a minute or two

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Five liars gave receipts, and the two honest members were away for ten minutes. The holder dropped the last copy long before they were back, though it should have waited for about forty.

**Cause.** The wait of [repair-24](repair-24.md) is eight sweeps. A sweep also begins whenever one of the holder's seats changes, which a neighbour can bring about by restarting, and sooner than usual when another cohort's grace ends.

**Fix.** A sweep counts only if the shortest usual rest has passed since the last one that counted, or since the peer started.

**Cost.** None.

**Test.** `TestSweepsThatComeInQuickTurnDoNotUseUpAHoldersWait` in `internal/protocol/peer/repair`.
