# stewards-24: A restored steward and a liar can decide a block again, if the one honest steward that knows of it is away

Status: open. No fix was written, since the only one that we know would stop the ledger for good after two ordinary faults.

**How it showed.** Three stewards of four decided a block while the fourth was cut off. Then one of the three was cut off, one lost its folder, and one pretended to have decided nothing. The last two agreed on another block with the fourth. The test has no peers. One that had seen an epoch of the first block would have stopped the honest stewards, if it could reach them.

**Cause.** A steward starts once it has heard from enough others to make a quorum with itself. If one of those two lies and the other has missed the block, nothing shows it what it has forgotten. With the liar, that is two bad stewards of four.

**Fix.** None. A steward with an empty folder could wait for all the others. But then one that is gone for good could never be voted out, and a steward that came back from a backup would not know that it had to wait.

**Cost.** None.

**Test.** `TestARestoredStewardAndALiarDoNotDecideAgainWhatTheThirdNeverSaw` in `internal/steward/comet`, marked as expected to fail.

**Meanwhile.** It takes a lying steward, another that has lost its folder, and the other two cut off in turn; restore a steward while all the others are running, and watch `findings` for an `equivocation`.
