# store-121: A rebuild brought back a pruned proof without its bytes, and `move` was refused

Status: fixed. It came with the fix of [store-120](store-120.md).

**Found by.** An attack on that fix, on the real programs.

**How it showed.** `b1b6fac` had left a prune half done, and had compacted its stores. After the upgrade the verdict was `damaged` over a revision that the owner had asked to drop, and `move` exited with 4 whatever it was given.

**Cause.** Such a store was made to rebuild its index. That found a proof in a file that had stayed, whose bytes had been in one that was deleted.

**Fix.** That part of the fix is undone. Such a store opens as it is, and can be moved or pruned again.

**Cost.** Members that an earlier commit left half pruned go on differing until the block is pruned again. No store can get into that state any more.

**Test.** `TestWhatAnEarlierReleasePrunedWithoutTheOrderStaysPruned` in `internal/storage/store`. It replaces `TestAnIndexThatWasPrunedWithoutTheOrderIsRebuilt`, which demanded the rebuild.
