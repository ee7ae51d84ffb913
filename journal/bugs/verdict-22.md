# verdict-22: `where` said that a deleted block was held by all its members

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** It named the newest revision and its seven holders, and did not say that this was a tombstone.

**Cause.** Nothing looked at the proposal's mark.

**Fix.** `where` and the block's page say that the block is deleted, and the JSON has `deleted`.

**Cost.** None.

**Test.** `TestWhereSaysThatARevisionIsATombstone` in `internal/protocol/client/survey`.
