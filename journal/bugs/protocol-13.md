# protocol-13: One liar could send a reader from cache to cache without end

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A member answered each request for a piece by naming itself at a new address. The reader never turned to the other members, and was refused after 905 requests.

**Cause.** Each cache that a member named was a new preferred source, and nothing bounded how many it could name.

**Fix.** A read takes no member for a cache, and takes at most three caches for a piece from one member in a round.

**Cost.** None.

**Test.** `TestOneLiarCannotSendAReaderFromCacheToCacheForEver` in `internal/protocol/client/quorum`.
