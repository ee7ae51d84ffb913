# transport-80: Caches that trickled their bytes could hold up a read for a minute

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Two lying members can name six caches for one piece. In a scripted fetch in which those sent their bytes very slowly, the honest cache behind them had not been asked after a minute. With two such caches for each of eight pieces, or three liars and one that trickled, a fetch took nearly 3 s.

**Cause.** A cache was given up only when its bytes stopped. So each one that trickled cost a hedge from a small budget. And each hedge beyond the second waited four times longer than the last, which assumes at most two bad sources. That is true of members, but not of caches.

**Fix.** Once a whole piece has come, a cache is given up after four times as long as it should take, even if its bytes are moving. The next cache is then asked outside the budget, and a member within it (transport-110). Caches lengthen the wait before a hedge fourfold at most.

**Cost.** An honest cache that is very slow is shunned for 30 s, and its piece may come twice. Until a first piece has come, a reader cannot tell such caches from a narrow line of its own, and only hedges. So six of them can still hold a block of one piece for nearly 4 s, and four for each of eight pieces, which is more than two members can name, for about 7 s.

**Test.** `TestCachesThatTrickleTheirBytesHoldUpAFetchOnlyForAWhile` in `internal/protocol/common/gather`. `TestAReadersOwnNarrowLineMakesItGiveUpNoCache` guards the other side.
