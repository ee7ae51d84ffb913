# stewards-112: A heartbeat from an empty store erased a peer's mark, and its backup then passed for a crash

Status: fixed.

**Found by.** An attack on the fix of [stewards-91](stewards-91.md), on the real programs.

**How it showed.** While the ledger could make no block, seven peers ran for five seconds with their stores unmounted. They were then restored from old backups. None took a new id, the verdict was `ok`, and a strict read gave an old revision as fresh. That broke P11 and P51.

**Cause.** A steward keeps one mark for each peer, and replaced it with that of any other store in a heartbeat, though the ledger still named the old one.

**Fix.** A steward notes only the marks of the store that the ledger names. No other store can be given a lease.

**Cost.** None.

**Test.** `TestAHeartbeatFromAnotherStoreDoesNotEraseTheMarkOfTheEnrolledOne` in `internal/protocol/steward/stewardship`.
