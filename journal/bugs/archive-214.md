# archive-214: A first `move` that reaches only members who missed a prune publishes the pruned revisions

Status: open. It is what [archive-221](archive-221.md) has left.

**Found by.** The tester who found [archive-210](archive-210.md), by reading the code.

**How it showed.** On the real programs, two of seven members were off while a block was deleted and pruned. A run that reached only those two moved the pruned revisions, and exited with 4. Anybody could read them until the next run, which reached all seven.

**Cause.** Nothing that the first run can reach shows the prune, and it moves what it finds because the other members may be gone for good.

**Fix.** A later run now prunes the copies, which is [archive-221](archive-221.md). That cannot take back what has been read, and there is no such run if the other members never return. The first run gets the same replies whether or not there was a prune. So it could spare these revisions only by moving nothing from a cohort that is unsure, and that would lose the last copies of revisions that nobody has pruned.

**Cost.** None.

**Test.** `TestAFirstMoveThatMissesAPruneDoesNotPublishWhatWasPruned` in `client` is marked.

**Meanwhile.** If a run says that too few members vouched for their lists, it may have published revisions that you had pruned, until a later run hears from enough members and prunes or names them; start every old peer that you can before the first run, and if the rest are gone for good, or you have pruned the new network meanwhile, prune those blocks again in the new network.
