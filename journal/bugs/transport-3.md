# transport-3: Further asks in a call went round the shaper

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** For 20 KB of asks, a peer that was limited to 2 MB a second sent 102 MB in two seconds. It also refused readers for bytes that it had never sent, and a greedy reader starved the others on a line of 20 Mbit/s.

**Cause.** Only the request waited for the uplink. Further asks went straight to the socket, and were charged when they were made, as a debt without a bound.

**Fix.** Every part of a long reply takes a turn in the uplink's fair queue, on its caller's account, and is charged when it gets that turn. A debt is never more than two seconds or one reply. Replies on streams and relayed bytes now keep to a measured rate, as they did to a declared one.

**Cost.** On a full line, whatever is beyond twice a reply's expected length waits its turn. At first all but the first flight did, which was [transport-27](transport-27.md).

**Test.** `TestOneStrangerCannotTakeAPeerFarOverItsBandwidth`, `TestFragmentsThatWereNeverSentDoNotUseUpALimitedPeersBandwidth` and `TestOneGreedyReaderDoesNotStarveTheOthers` in `e2e`.
