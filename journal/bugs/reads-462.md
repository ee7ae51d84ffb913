# reads-462: With a round trip of 1.2 s or more, reads are unconfirmed, or are refused as if nobody answered

Status: open. Listed as `commit/8`.

**Found by.** An independent test of writes and slow lines, on the real programs.

**How it showed.** From 1.5 s away, about 11 calls of 12 went wrong on a healthy network. That breaks P82 and P81. The test shows only the false cause.

**Cause.** `tombstonePatience`, the catalogue's `patience` and `probeTime` ignore the round trip. Why a plain read ends unconfirmed was not traced.

**Fix.** None has been tried. Those waits could follow the round trip that the call has seen.

**Cost.** None.

**Test.** `TestDistantNodesAreNotTakenForADeadLine` in `client`.
