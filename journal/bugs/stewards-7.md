# stewards-7: The ledger stayed stopped after two stewards that had lost their folders in the middle of a block were restored

Status: fixed.

**How it showed.** All four stewards were running, and no block was agreed. One dead steward and one restored had the same effect.

**Cause.** A steward that is shown a vote that it has forgotten sits out that whole block, since it may have lost a lock. If the others are no quorum, the block is never decided.

**Fix.** It still sits out at first. If the block stays stuck, it goes on from just after the last vote that the others show, but only if all of them answer, or if the rest of a quorum remember their votes. In the first case a decision would be shown, and in the second one of them holds the lock. A steward that sits out says so to the others.

**Cost.** The ledger stands for about half a minute with the public timings before that. A steward that votes again counts as one of the bad third for that block.

**Test.** `TestTheLedgerGoesOnWhenTwoStewardsAreRestoredAtOnce`, `TestTheLedgerGoesOnWhenAStewardIsRestoredWhileAnotherIsDead` and `TestAStewardVotesAgainOnlyIfNoDecisionCanBeHiddenFromIt` in `internal/steward/comet`.
