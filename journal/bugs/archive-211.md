# archive-211: A short `move` that was stopped buried the owner's put under an old draft, for good

Status: fixed, and amended by [archive-215](archive-215.md) and [archive-220](archive-220.md).

**Found by.** A trial of moves, on the real programs.

**How it showed.** The owner had put the last text but one in the new network. A run reached only members that had missed the last write, began to write the drafts, and was stopped. The block stayed on a draft, and every later run refused to touch it. The random histories had an excuse for just this case, which came with [archive-180](archive-180.md).

**Cause.** The short run took the owner's text for the newest, which lets a move go on over it. A later run knew better, and left the block as it was, though it ended on a move's own copy.

**Fix.** A run whose cohort is unsure writes no copy over a write of the owner's, as in [archive-210](archive-210.md). A run that reports a conflict first writes the owner's content again, if an earlier one has left a copy on top of it. A run also takes bytes that the old network does not serve from the owner's write if that has the same, where it used to end on the revision before. The excuse is gone from the test, which now tells such a run that its cohort is unsure, as a real listing does.

**Cost.** While a cohort is unsure, the history of a block that the owner has written in the new network is not moved. A run that is sure, or that was given `--accept-handover` or `--accept-gap`, still leaves an older text on top if it is stopped, until the next run.

**Test.** `TestAShortMoveThatIsStoppedDoesNotBuryTheOwnersPut`, `TestAMoveThatCannotGoOnPutsBackTheOwnersPutThatAStoppedOneBuried` and `TestAMoveDoesNotBuryTheOwnersPutForWantOfTheSameBytes` in `client`.

**Since then.** An import has [taken the place of that mechanism](../export.md), and never writes over the owner without being told to. The tests above that served it are gone, and `TestAMoveThatSucceedsLeavesNothingBehindAndUndoesNothing` in `client` checks the promise after every run.
