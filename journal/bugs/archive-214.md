# archive-214: A first `move` that reaches only members who missed a prune publishes the pruned revisions

Status: open.

**Found by.** The tester who found [archive-210](archive-210.md), by reading the code.

**How it showed.** A run that is shown neither a deletion nor the prune after it moves the pruned revisions. A later run that is shown both writes the tombstone, and exits with 0. The copies can still be read by their numbers.

**Cause.** Nothing that the first run can reach shows the prune, and it moves what it finds because the other members may be gone for good. A move never prunes the new network.

**Fix.** None was coded. A later run could prune the copies, but the traces in the ids of those that it kept would count revisions that are no longer listed, so that further runs could not show that all had been moved. It would also have to spare the owner's own writes among the copies.

**Cost.** None.

**Test.** `TestAWholeMoveDropsWhatAShortOneBeforeItDidNotKnowToBePruned` in `client` is marked.

**Meanwhile.** If a run says that too few members vouched for their lists, it may have moved revisions that you had pruned, and no later run drops or names them; once `move` has exited with 0, prune those blocks again in the new network.
