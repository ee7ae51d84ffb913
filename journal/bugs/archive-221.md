# archive-221: A whole `move` exited with 0, and kept the pruned revisions that a short one had copied

Status: fixed. It was a part of [archive-214](archive-214.md), whose fix has since replaced this one and its tests.

**Found by.** The trial that found [archive-210](archive-210.md), by reading the code.

**How it showed.** A run that was shown neither a deletion nor the prune after it moved the pruned revisions. A later run that was shown both wrote the tombstone, and exited with 0. The copies could still be read by their numbers.

**Cause.** A move never pruned the new network, and could not tell such a copy from one that was made before the prune.

**Fix.** A run whose cohort is unsure or has a gap, even an accepted one, puts another seal in the ids of its copies. If a later run is shown an order that covers a copy with that seal, it moves the rest of the block, and then prunes the copies that the order covers. It does so only if its own cohort is sure, and a confirmed log shows that nothing else would go. Otherwise it names the block, and exits with 4. So it never prunes a write of the owner's.

**Cost.** The ids have a second seal, so a random id passes for a move's once in 8 million times and not 16. A program from before this fix takes the new ids for the owner's. A prune that the owner gives in the old network after a run that was in doubt reaches that run's copies too. If the old block is written again after the move has pruned it, the next run may name it as pruned in the new network, and leave it alone. A run that stops at a conflict or at missing bytes prunes nothing of that block.

**Test.** In `client`, `TestAWholeMoveDropsWhatAShortOneBeforeItDidNotKnowToBePruned`, `TestAMoveDropsThePrunedCopiesAndNothingElseWhereverItIsKilled`, `TestAMoveDoesNotPruneTheOwnersWriteAlongWithPrunedCopies`, `TestAPruneAfterAWholeMoveDoesNotReachTheNewNetwork` and `TestAMoveThatIsUnsurePrunesNothing`. The random histories check after each run that it has dropped nothing else.
