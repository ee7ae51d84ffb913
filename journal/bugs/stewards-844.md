# stewards-844: If two stewards of four lose their logs in mid-block while the other two have different locks, the ledger stops

Status: open.

**Found by.** [stewards-23](stewards-23.md) names the case, which had no test. An independent test on the real programs saw a stop of 28 s after two logs were lost. Its logs fit this case, but do not show the locks, nor why that stop ended.

**How it showed.** Two stewards precommit and lose their logs. Of the other two, one has locked the block and one has not. All four run, and no block is agreed in 20 s. That goes against P54.

**Cause.** The two sit out the block, so the others have no quorum to end the round. `mayResume` lets them vote again only if those who remember have the same lock, since the one that shows none could be a liar that has helped to decide the block.

**Fix.** None has been tried. Unlike restored stewards, these still have the record of their last vote, which a rule might use. Seven stewards can do without two.

**Cost.** None.

**Test.** `TestTheLedgerGoesOnWhenTwoLogsAreLostAndTheOtherLocksDiffer` in `internal/steward/comet`, marked as expected to fail.
