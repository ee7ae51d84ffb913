# stewards-115: A gap was opened while members that were stopping were still there to hand over

Status: fixed.

**Found by.** CI, in `TestOrderlyRestartsAndShutdownsCostNoWrite`.

**How it showed.** Three members shut down together, on a busy machine. Five seconds later their cohort got an incomplete term, which healed at once. With [writes-100](writes-100.md) fixed, that still happened in three runs of seven.

**Cause.** A member that says that it is stopping counts as missed, and a handover that needs missed members gets only a quarter of a lease. But such a member stays for two heartbeats, which is twice as long. The fix of [outside-200](outside-200.md) had also made handovers slower, by saving each new directory at once.

**Fix.** If an old member has said that it is stopping, the handover gets two heartbeats. And only a peer's first directory is saved at once.

**Cost.** If such members are in fact gone, the incomplete term is issued five seconds later. The ledger's rules stay at version 4, as for [stewards-90](stewards-90.md).

**Test.** `TestNoGapOpensWhileThoseWhoDepartAreStillThereToHandOver` in `internal/protocol/steward/ledger`.
