# stewards-31: One steward could keep a restored one from ever fetching a checkpoint

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** It was found by reading. A liar that answered polls first was always asked for the checkpoint first. It could take 20 s over each piece and spoil the last, and with a large ledger the others had dropped that checkpoint by then.

**Cause.** The sources were tried in the order in which they had answered.

**Fix.** They are tried in a random order.

**Cost.** None.

**Test.** `TestALiarCannotKeepARestoredStewardFromEveryCheckpoint` in `internal/steward/comet`.
