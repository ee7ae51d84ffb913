# transport-2: One liar could stop reads of large blocks by naming its fellows as caches

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** The nearest member named the six others as caches of the first piece. A plain read returned an older revision, and a strict one was refused.

**Cause.** A source that had been added as a cache kept to that one piece when it was added again as a member. So the other pieces were asked of the liar alone.

**Fix.** A read takes no member for a cache. The fetcher also keeps what a node does as a cache apart from what it does as a whole source.

**Cost.** None.

**Test.** `TestALiarCannotStopReadsByNamingItsFellowsAsCaches` in `internal/protocol/client/quorum`. An independent review has seen it fail with both halves of the fix taken out.
