# reads-366: `log` listed revisions that the same client had pruned

Status: fixed. Listed as `commit/5`.

**Found by.** An independent test of writes, on the real programs.

**How it showed.** Only members that had missed the order were left. `log` listed a pruned revision, which `get --revision` from the same home called absent.

**Cause.** Only `Get` looked at how far the client knew the block to be pruned.

**Fix.** `Log` does too.

**Cost.** None.

**Test.** `TestAClientDoesNotListWhatItHasPruned` in `client`.
