# stewards-24: A restored steward and a liar can decide a block again, if the one honest steward that knows of it is away

Status: open. One fix was tried and not kept, since it would stop the ledger for good after two ordinary faults.

**How it showed.** Three stewards of four decided a block while the fourth was cut off. Then one of the three was cut off, one lost its folder, and one pretended to have decided nothing. The last two agreed on another block with the fourth. The test has no peers. One that had seen an epoch of the first block would have stopped the honest stewards, if it could reach them.

**Cause.** A steward starts once it has heard from enough others to make a quorum with itself. If one of those two lies and the other has missed the block, nothing shows it what it has forgotten. With the liar, that is two bad stewards of four.

**Fix.** None. A steward with an empty folder could wait for all the others. But then one that is gone for good could never be voted out, and a steward that came back from a backup would not know that it had to wait.

An independent review agrees that no fix is free. The restored steward hears the same whether the absent one is dead and nothing was decided, or is cut off and has decided. So any rule that goes on in the first case forks in the second, and a backup could be guarded only by making every restart wait.

The review tried the wait, in three lines of `rejoin`: a steward whose key is not new, and that has no record of a vote, starts only once all the others have answered. The test then passes. But one steward that is dead, or that only refuses to answer, then keeps a restored one out, and the other two are no quorum. What is left to try is that wait, for a quorum of the others, with a flag by which the operator says that the missing steward is really off.

**Cost.** None.

**Test.** `TestARestoredStewardAndALiarDoNotDecideAgainWhatTheThirdNeverSaw` in `internal/steward/comet`, marked as expected to fail.

**Meanwhile.** It takes a lying steward, another that has lost its folder, and the other two cut off in turn; restore a steward while all the others are running, and watch `findings` for an `equivocation`.
