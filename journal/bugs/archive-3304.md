# archive-3304: Peers that had restarted without stewards took the freeze of a replaced key

Status: fixed.

**Found by.** Reading the code.

**How it showed.** With `--accept-restarts`, a `move` by that key exited with 0. Its freeze was void once the stewards returned.

**Cause.** A peer keeps the registry only in memory.

**Fix.** It syncs a note of each replaced owner before it takes that entry, and so before `replace-owner` sees it refuse the old key. The ledger never gives a collection back to its first key, so the note cannot be outdated.

**Cost.** One note in every store for each such collection.

**Test.** `TestTheRecoveryKeyEndsAThiefsFreeze` in `e2e/outside`.
