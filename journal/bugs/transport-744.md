# transport-744: Members go on naming a cache that lies, and many such caches can have reads of a hot block refused

Status: open.

**Found by.** An [independent check](../outside-check.md) of the promises, on the real programs.

**How it showed.** While all seven caches lied, 22 to 27 reads ended well in 7 s, against 805, and 24 were refused. None was wrong. P36 allows a lying cache to cost only a request.

**Cause.** A member judges a cache by its answer to being recruited. Only readers see its pieces, and they have no message with which to report it.

**Fix.** None has been tried. A reader's word would let anybody have sound caches dropped. A member could sample its caches, but a liar can tell a member from a reader. A sample would also make a cache fetch a piece that no reader wants, which a crowd of queries alone must not bring about.
A reader that caches have lied to could ask the members with `ForCache`, which they never redirect. That might end the refusals, but would put a whole crowd on the members' uplinks, and the liars would still be named.

**Cost.** None.

**Test.** `TestMembersStopNamingCachesThatLie` in `internal/peer/hot`.
