# stewards-25: The ledger can stay stopped after two stewards have set their data aside in the middle of a block

Status: open. It is what is left of [stewards-7](stewards-7.md).

**How it showed.** Its test passed five times, and then failed on a busy machine, and by its duration did so again in the next run: 40 s after the two stewards were back, all four were running and the block was not agreed.

**Cause.** Not traced. It may be the wait of [stewards-23](stewards-23.md), for stewards whose locks or rounds differ.

**Fix.** None yet.

**Cost.** None.

**Test.** `TestTheLedgerGoesOnWhenTwoStewardsSetTheirDataAsideInARoundThatFails` in `internal/steward/comet`, marked as expected to fail, though it has often passed.

**Meanwhile.** If writes stay stopped after two stewards have found their data damaged at once, nothing is lost; if you trust all the stewards, stop them and start them together.
