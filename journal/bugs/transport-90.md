# transport-90: Members at the least bandwidth could never hand over a large unfinished write

Status: fixed. It is what [outside-41](outside-41.md) had left.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Three members had `--max-bandwidth 100kB`, and two unfinished writes of 1 MiB. A fourth restarted. With the quick timers the cohort then refused every write for as long as we waited, which was two and a half minutes, or until the stewards opened a gap, though every member was up. With the public timers, one such member and busy lines did the same in a test.

**Cause.** An attempt at a handover ends after two waits for a lease, which is 50 s with the public timers, once every old member that is not merged has refused something. The next attempt began without the pieces that had come. So a proposal that took longer than that never arrived.

**Fix.** A member keeps the pieces until its term is whole or closed. The same cohort now writes again after a minute, or 70 s under a stranger's flood, with no gap.

**Cost.** A handover that is not whole may hold a block's worth of memory for each old member between its attempts.

**Test.** `TestAHandoverKeepsItsPiecesFromOneAttemptToTheNext` and `TestALiarCannotSpoilThePiecesThatAHandoverKeeps` in `internal/protocol/peer/cohort`.
