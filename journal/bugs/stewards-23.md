# stewards-23: The ledger waits when a steward is restored in the middle of a block while another is away

Status: settled by a council of seven. Four still wait, and must.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** One steward of four was dead. Another lost its folder after it had voted on the block being decided, and was restored. No block was agreed until the dead one came back. The same holds if two are restored while the other two have different locks, or if three are.

**Cause.** The restored steward cannot tell a dead steward from one that is cut off, and has decided that block with its forgotten vote and a liar's.

**Fix.** Seven stewards are recommended. The five that are left decide the block, and the restored one votes from the next.
For four there can be none, but for an operator's `--without`. To vote again on the word of the two that answer is [stewards-22](stewards-22.md). They send the same messages in both cases, so no rule can go on in one and wait in the other. An independent review agrees: even to vote only for the block that the two have locked is unsafe, since the absent one may have decided another in a later round that the honest one never saw. A second review agrees too.

**Cost.** Three more stewards.

**Test.** `TestTheLedgerGoesOnWhenAStewardIsRestoredWhileAnotherIsDead` in `internal/steward/comet` has seven. `TestTheLedgerGoesOnWhenADeadStewardReturnsToARestoredOne` and `TestWithoutEndsARestoredStewardsWaitForADeadOne` show the ways out for four.
