# transport-9: Queries from any address made a member flood other peers

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A thousand packets of queries made a member send 76,800 requests to caches.

**Cause.** A few queries make a new crowd, each crowd recruits at once, and nothing limited a member's recruiting as a whole.

**Fix.** One token bucket holds all of a member's recruiting to an eighth of its uplink. Half of its burst is kept for caches that already serve a crowd. The requests are charged to the shaper too.

**Cost.** While a stranger makes up crowds, a real one that is new gets its caches more slowly.

**Test.** `TestQueriesAloneDoNotMakeAMemberFloodItsCaches` in `internal/peer/hot`.
