# stewards-7: The ledger stayed stopped after two stewards that had lost their folders in the middle of a block were restored

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** All four stewards were running, and no block was agreed.

**Cause.** A steward that is shown a vote that it has forgotten sits out that whole block, since it may have lost a lock. If the others are no quorum, the block is never decided.

**Fix.** It still sits out at first. If the block stays stuck, it goes on from the next round, once the others show that its lock cannot matter; [stewards-22](stewards-22.md) has the rule. It ends the forgotten round with a precommit for no block. The first form of the fix left that out, and hung when the round had no proposal. The second still hung if the steward had lost only its data, and kept the record of its prevote. [stewards-23](stewards-23.md) is what remains.

**Cost.** The ledger stands for a minute or more with the public timings before that. Two stewards that vote again and one liar are a quorum of four.

**Test.** `TestTheLedgerGoesOnWhenTwoStewardsAreRestoredAtOnce`, `TestTheLedgerGoesOnWhenTwoStewardsAreRestoredInARoundThatFails` and `TestTheLedgerGoesOnWhenTwoStewardsSetTheirDataAsideInARoundThatFails` in `internal/steward/comet`.
