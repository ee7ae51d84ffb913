# writes-463: A near writer that keeps writing a block starves a distant one, whose `put` exits with 6

Status: open. Listed as `commit/6`.

**Found by.** An independent test of writes and slow lines, on the real programs.

**How it showed.** Beside 20 writes a second, plain writes from 300 ms away failed after 10 s. That breaks P19.

**Cause.** A bid comes from the clock, or is at most 16 above the rival. It is stale when it arrives, so each retry loses as the last did.

**Fix.** None has been tried. After each lost race, a writer could bid further ahead of its clock.

**Cost.** None.

**Test.** `TestANearWriterDoesNotStarveADistantOne` in `internal/protocol/quorum`.
