# archive-214: A first `move` that reaches only members who missed a prune publishes the pruned revisions

Status: fixed. It was what [archive-221](archive-221.md) had left.

**Found by.** The trial that found [archive-210](archive-210.md), by reading the code.

**How it showed.** On the real programs, two of seven members were off while a block was deleted and pruned. A run that reached only those two moved the pruned revisions, and exited with 4. Anybody could read them until the next run, which reached all seven.

**Cause.** Nothing that the first run can reach shows the prune, and it moves what it finds because the other members may be gone for good.

**Fix.** A run gets the same replies whether or not there was a prune, so it publishes nothing from a cohort that is unsure or has a gap. It saves those revisions' bytes beside their proofs, and moves them only on the owner's flag for that doubt. A gap now also holds back a block that has been written since, because the lost terms may have pruned its older revisions.

We had rejected this, thinking that it would lose the last copies of revisions that nobody had pruned. That overlooked the owner's own disk.
The first attempt, archive-221, had a later run prune the copies. It could not take back what had been read, and was the only place where a move destroyed anything. It is deleted.

**Cost.** The owner needs room for what is held back, and fetches it twice. What is published on a flag stays, though a later run is shown that it was pruned.

**Test.** `TestAFirstMoveThatMissesAPruneDoesNotPublishWhatWasPruned` and `TestOnlyTheFlagForItsDoubtLetsAMovePublishABlock` in `client`, and `TestAMoveThatReachesOnlyMembersWhoMissedAPruneSavesAndPublishesNothing` in `e2e/outside`.
