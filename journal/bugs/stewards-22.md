# stewards-22: A restored steward and one liar decided a block a second time

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Three stewards of four decided a block. One of them was cut off, one lost its folder, and one pretended to have decided nothing. The last two then agreed on another block with the fourth, which had seen the restored steward's votes.

**Cause.** The first fix of stewards-7 let a steward vote again without its lock if the rest of a quorum said that they remembered their votes. A liar can say so. Nor did it compare their locks when all had answered.

**Fix.** It votes again only if all the others answer, and those who remember are over a third of the council, have finished the forgotten round, and name the same lock. Either nothing can then have been decided, or the honest ones keep any other block from a quorum. The first form of the fix asked only those who had seen the forgotten vote to have finished its round, so one that had not could still lock and decide in it. Now they must all have finished the same round.

**Cost.** The block waits if a steward is away or the locks differ, which is [stewards-23](stewards-23.md). `wire.Progress` has two more fields. Votes that no honest steward can show are not guarded, which is [stewards-24](stewards-24.md).

**Test.** `TestARestoredStewardAndALiarDoNotDecideABlockAgain` and `TestAStewardVotesAgainOnlyIfNoDecisionCanBeHiddenFromIt` in `internal/steward/comet`.
