# sim-22: Liars could hold up a read of an absent block for most of a minute

Status: fixed.

**Found by.** The simulator's [contests](../contests.md), when their slowest calls were traced.

**How it showed.** In a contest whose gang was made to answer slowly far more often, a log of an empty block took all of its 10 s. In a test, a liar who claimed a revision and trickled its proof held the read for 42 s. Two who took turns to say slowly that they were busy held every read for 20 s.

**Cause.** The wait was meant to be five seconds, but was written as a multiple of the time that a request should take, which is the same only on the nearest of lines. It also began again with each request.

**Fix.** Once t members have nothing, an unproven claim is waited for until five seconds into the round, or eight round trips if that is longer.

**Cost.** A lone holder whose proof takes longer than that to arrive is not heard by that read. [reads-20](reads-20.md) keeps the bytes from holding it up. That matters only if more than f members have lost a saved revision.

**Test.** `TestLiarsWhoTrickleHoldUpAReadOfAnAbsentBlockForOneTimeoutAtMost` in `internal/protocol/client/quorum`.
