# archive-213: A move that wrote the newest revision again could use the id of its earlier copy

Status: fixed.

**Found by.** A reader of the code. It was not seen on the real programs.

**How it showed.** Two copies of one old revision differ in only 16 random bits of their ids, so once in 65,536 times the second had the id and the content of the first.

**Cause.** A conditional write takes a revision for its own only if the parent is the same too, so it did not report such a write as done. But if the first copy was on top, it ended with an unknown outcome, and whatever reads the log takes two such writes for one that was retried.

**Fix.** A move takes no id that is in the block's log, or that it has used itself.

**Cost.** None.

**Test.** `TestAMoveNeverUsesAnIDThatIsInTheLog` in `client`.

**Since then.** An import has [taken the place of that mechanism](../export.md), and never writes over the owner without being told to. The tests above that served it are gone, and `TestAMoveThatSucceedsLeavesNothingBehindAndUndoesNothing` in `client` checks the promise after every run.
