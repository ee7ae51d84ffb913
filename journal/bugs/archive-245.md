# archive-245: A whole `move` exited with 0, though an order of the owner's still repeated a pruned copy

Status: fixed. It is what [archive-221](archive-221.md) had left.

**Found by.** An attack on that fix, on the real programs.

**How it showed.** A short run copied revisions that had been pruned, and the owner pruned the new network before the move was whole. The last run dropped the copies, and left that order, which had the same content.

**Cause.** An order repeats the revision before it, and bears no mark.

**Fix.** Such an order counts with the copy. Since it is the owner's write, the move prunes nothing, and names the block and the revision up to which to prune.

An order is known only by the copy beneath it. If the owner has pruned that too, nothing shows where its content came from, which is a part of [archive-214](archive-214.md).

**Cost.** None.

**Test.** `TestAMoveNamesAnOrderThatRepeatsAPrunedCopy` in `client`.
