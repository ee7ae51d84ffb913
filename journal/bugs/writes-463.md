# writes-463: A near writer that keeps writing a block starves a distant one, whose `put` exits with 6

Status: fixed. Listed as `commit/6`.

**Found by.** An independent test of writes and slow lines, on the real programs.

**How it showed.** Beside 20 writes a second, plain writes from 300 ms away failed after 10 s. That breaks P19.

**Cause.** A bid comes from the clock, or is at most 16 above the rival. It is stale when it arrives, so each retry loses as the last did.

**Fix.** From its second lost race on, a plain write bids ahead of its clock and its rival, by one more round trip each time, up to 5 s. The lead never takes it past the seqs that members take at once. A conditional write bids as before, since a rival that keeps writing breaks its condition anyway.

**Cost.** Until their clocks have passed such a bid, other writers of the block need one more round.

**Test.** `TestANearWriterDoesNotStarveADistantOne` in `internal/protocol/client/quorum`.
