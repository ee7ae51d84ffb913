# reads-890: With many cohorts, `ls --blocks` took three times as long

Status: fixed.

**Found by.** An independent test of the waits of reads, on the real programs.

**How it showed.** Over 64 cohorts, from 0.3 s away, it failed under `--timeout 5s`. It came with the fix of [reads-461](reads-461.md), and was never released.

**Cause.** The congestion window booked each page of names as a usual reply with a block, at first 64 KB. Replies of one packet never lowered that guess, so about 20 of 224 requests were under way at once.

**Fix.** Pages have an average of their own, which every page feeds, and which starts at 64 KB again when the client has been idle. A page's first flight is at most twice that average, or eight packets. The same listing now takes 1.5 s.

**Cost.** A listing takes a round trip or two to learn that its pages are short. A page that is much longer than the others takes one more. `commit/1`, on 1 Mbit/s, took 18 s in one run, against 15 s.

**Test.** `TestShortPagesDoNotWaitAsIfTheyWereBlocks` in `internal/transport/datagram`.
