# reads-462: With a round trip of 1.2 s or more, reads are unconfirmed, or are refused as if nobody answered

Status: fixed. Listed as `commit/8`.

**Found by.** An independent test of writes and slow lines, on the real programs.

**How it showed.** From 1.5 s away, about 11 calls of 12 went wrong on a healthy network. That breaks P82 and P81.

**Cause.** Four waits ignored the round trip. A new client gave up datagrams to each member that it had dialled after half a second, before any answer could come, and a stream takes several round trips to open. The round trip for a cookie counted against a request's timeout. A tombstone had 2 s to be confirmed. A probe had 1 s.

**Fix.** While nothing has answered, a path is kept until its trial by stream is over. The first round trip for a cookie is excused. A tombstone has [the whole call](reads-466.md). A probe has three times as long as the quickest recent answer took, from 1 to 6 s. All 12 calls are now confirmed.

**Cost.** A liar can double a request's timeout, once, by a late demand for a cookie. On a long line, a failed call takes up to 6 s to find its cause.

**Test.** `TestDistantNodesAreNotTakenForADeadLine` in `client`; `TestAPathIsKeptWhileItsTrialIsUnderWay` and `TestOnlyTheFirstDemandForACookieEarnsACallTime` in `internal/transport/datagram`.
