# archive-110: A gateway hung up on a request that came promptly on a spare connection

Status: fixed.

**Found by.** [Repeated runs](../rare-failures.md) of a test that had failed now and then. Who ran them was not recorded.

**How it showed.** In 2 of 12 runs of `TestNoCallFailsWhileItsBytesAreMovingAndAllOthersDo`, a GET with a body of 200 KiB failed with "write: broken pipe".

**Cause.** `net/http` counts the 10 s for a connection's first request from the connection's start, and for later ones from their first byte. A client often dials, finds another connection free first, and keeps the new one; a trace of the test's workload showed one that was first used after 7.6 s. Between 10 and 11 s, the gateway's second look read the head, and the body's deadline had passed already. It answered 408 and closed while the caller was still writing. The failing runs kept no trace, but of 200 such GETs from a busy client on connections 10.4 s old, 120 ended with that very error and 80 with 408. With the fix, all 200 are answered.

A GET with no body, and a PUT with the token, got through that second. They were hit only if they crossed the hanging up at 11 s, or if their head was still arriving then. The "refused read" in [outside-check.md](../outside-check.md) is something else, since five members had answered it.

**Fix.** A new connection may wait a minute for its first request, as a used one may for its next, and the 10 s count from the first byte. When all connections are taken, one that has sent no whole head in 10 s is still closed, and the time for the body then counts from the connection's start as before. Without that, strangers who sent a head at the last moment kept a newcomer out for 21 s and not 11 s. The body of a GET is also dropped whole, within the same 10 s, where one of over 256 KiB could be left unread. The slow-line test is unchanged. As with any HTTP server, a request can still cross the closing of a connection that has been idle for a minute.

**Cost.** While there is room, a silent connection keeps its place, and its part of its address's share, for a minute and not for 10 s.

**Test.** `TestASpareConnectionHasTheWholeTimeForItsFirstRequest` and `TestAReadWithALargeBodyIsNotHungUpOn` in `internal/app/gateway` fail without the fix. `TestANewConnectionCannotBeHeldForLong`, `TestStrangersWhoNeverSpeakCannotKeepOthersOut` and `TestStrangersWhoSpeakLateCannotKeepOthersOutForLonger` guard the limits. With this fix and that of verdict-80, the slow-line test passed 4 runs of 4 on three cores, which alone is too few to prove it.
