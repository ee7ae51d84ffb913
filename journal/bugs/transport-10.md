# transport-10: One stranger shut out all who came through the same relay

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A stranger's idle streams through a relay left no stream for a writer that came the same way.

**Cause.** All relayed callers had the account of the relay's address, and an account never evicted its own holds.

**Fix.** A relayed caller has an account by its identity; the relay bounds how many of those one address gets. A hold that has been silent for ten seconds also makes way for its own account, which helps callers who share an address.

**Cost.** None.

**Test.** `TestOneRelayedCallerCannotShutOutTheOthers` in `internal/transport`.
