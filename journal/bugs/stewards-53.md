# stewards-53: Tests of the stewards failed on a slow machine

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** `TestOneStewardCannotFillAnothersShareOfTheBlocks` failed when other packages' runs under the race detector shared its cores. We did not see it fail again, but on busy cores it took 50 to 76 s under the race detector, and now takes 10 to 31 s.

**Cause.** It asked whether a liar's transaction was still waiting some time after a registration, and the liar's backlog drains in half a minute whatever the order. Other tests took a second's sleep for proof that four stewards were idle.

**Fix.** The test now fills the queue while the ledger stands still, and a single-use invitation shows who came first. It lets 32 of the liar's transactions go first, where it let 80. It fails if the queue is not fair. The other tests still sleep, and then wait until the stewards are idle. An independent review agrees that these tests are as strict as before.

**Cost.** None.

**Test.** `TestOneStewardCannotFillAnothersShareOfTheBlocks` in `internal/steward`.
