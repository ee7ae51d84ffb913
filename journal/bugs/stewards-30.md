# stewards-30: One steward could keep a restarted one from voting by claiming more blocks

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A steward told the others that it had 2^40 blocks, and cast no vote. Another restarted, and was still waiting for those blocks half a minute later. The ledger stood meanwhile, for longer than a lease.

**Cause.** CometBFT joins consensus only once it has the highest block that anyone claims to have, or after a long time without a block.

**Fix.** A claim counts only as far as a commit shows it, or more than the bad third of the council make it.

**Cost.** None.

**Test.** `TestOneStewardsLiesDoNotStopTheLedger` in `internal/steward/comet`, which also tells five kinds of lie that did no harm.
