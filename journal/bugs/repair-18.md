# repair-18: A fork that the members found while the stewards were down evicted nobody

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** The ledger later listed the fork, and those who had signed twice kept their seats.

**Cause.** The two proofs were sent once, when the second was new, and nobody looked at the answer.

**Fix.** The job that files findings also sends the proofs of each reported fork, until the stewards say that they change nothing. It does so again after a restart.

**Cost.** None.

**Test.** `TestAForkThatIsFoundWhileTheStewardsAreDownStillEvictsItsSigners` in `e2e`, and `TestTheEvidenceOfAForkIsSentUntilTheLedgerHasIt` in `internal/protocol/peer/repair`.
