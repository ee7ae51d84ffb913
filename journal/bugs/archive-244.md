# archive-244: The `move` after a stopped one left the owner's put buried if it was not shown the block

Status: fixed. It is what [archive-220](archive-220.md) had left.

**Found by.** An attack on that fix, on the real programs.

**How it showed.** A run was killed while it wrote drafts over the owner's puts. The next reached only members that had never had those blocks. It exited with 4 and named none of them, and strict reads went on giving the drafts.

**Cause.** A run looked only at the blocks that the old network listed, and not at those that it refused for a doubt.

**Fix.** A run keeps a block's old proofs before it writes any of it. So the next looks at every block that has a proof in that folder and that it has not been shown, and at every block that it could not move. It writes the owner's content again wherever a move has written other content over it, and names the block.

**Cost.** One more log for each such block. It needs the same folder for `--proofs` as the stopped run had.

**Test.** `TestTheOwnersPutIsPutBackThoughTheOldNetworkNoLongerShowsTheBlock` in `client`, and `TestAMoveFindsTheBlocksThatAnEarlierRunBegan` in `internal/app/cli`. Both need the new code.

**Since then.** An import has [taken the place of that mechanism](../export.md), and never writes over the owner without being told to. The tests above that served it are gone, and `TestAMoveThatSucceedsLeavesNothingBehindAndUndoesNothing` in `client` checks the promise after every run.
