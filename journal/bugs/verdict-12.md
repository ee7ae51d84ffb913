# verdict-12: A peer whose machine went back to a snapshot went on voting with its old store

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Every steward said that the peer's store had got further, and its term stayed open under the same id.

**Cause.** Marks were compared once in the life of a process.

**Fix.** Each heartbeat is checked before a lease is renewed. The store takes a new id if more than f stewards have heard a higher mark than this process has sent, or if a quorum names another store after a quorum has named this one. The new id closes its terms and is reported.

**Cost.** None. Until its next heartbeat such a peer cannot know, and still uses up one of f.

**Test.** `TestARunningPeerWhoseStoreHasGoneBackStopsVoting` and `TestARunningPeerFindsOutThatItHasSinceHadAnotherStore` in `internal/protocol/peer/membership`.
