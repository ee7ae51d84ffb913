# stewards-25: The ledger could stay stopped after two stewards had set their data aside in the middle of a block

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In about a third of the runs on busy cores, all four stewards were running 40 s after the two were back, and the block was not agreed. The two had prevoted, sat nothing out, and never precommitted.

**Cause.** Both started consensus again at the same instant, and each found the other closed, so neither was shown that it could vote again. They should then have gone on sitting out, and tried later. But they had fetched the blocks meanwhile, and took their data for whole, which is [stewards-26](stewards-26.md). So they never ended the forgotten round, and never tried again.

**Fix.** A steward remembers that it has lost its lock until it has signed something new. One that starts again for a stuck block polls up to five times for the answers that are missing.

**Cost.** None.

**Test.** `TestTheLedgerGoesOnWhenTwoStewardsSetTheirDataAsideInARoundThatFails` in `internal/steward/comet`.
