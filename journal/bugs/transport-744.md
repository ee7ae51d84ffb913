# transport-744: Members go on naming a cache that lies, and many such caches can have reads of a hot block refused

Status: fixed, by the [new design of the caches](../hot-blocks.md).

**Found by.** An [independent check](../outside-check.md) of the promises, on the real programs.

**How it showed.** While all seven caches lied, 22 to 27 reads ended well in 7 s, against 805, and 24 were refused. None was wrong. P36 allows a lying cache to cost only a request.

**Cause.** A member judges a cache by its answer to being recruited. Only readers see its pieces, and they have no message with which to report it.

**Fix.** A member now reads a piece from each holder that has been filled, and does without one that fails for a minute. Those checks are bounded, so it takes some seconds to find seven liars.
A holder that lies only to readers passes them, and costs each reader a request. While every holder lies, a crowd that the cohort alone cannot serve is still partly refused.
A reader's word would let anybody have sound caches dropped.
A reader that caches have lied to could ask the members with `ForCache`, which they never redirect. That might end the refusals, but would put a whole crowd on the members' uplinks, and the liars would still be named.

**Cost.** Each member reads a piece from each holder every two minutes.

**Test.** `TestMembersStopNamingCachesThatLie` and `TestMembersStopNamingHoldersThatLieOrAreDead` in `internal/peer/hot`.
