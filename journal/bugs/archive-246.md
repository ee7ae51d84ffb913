# archive-246: `move` wrote over a deletion that came while it fetched a block's first revision

Status: fixed.

**Found by.** An attack on [archive-244](archive-244.md), on the real programs.

**How it showed.** The owner deleted blocks in the new network just after a move had found nothing there. The move exited with 0, and the blocks could be read. A `put` at that moment was rightly a conflict.

**Cause.** A block's first copy was written on condition that it was absent, which a deleted block is too.

**Fix.** It is written on condition that the block has no revision at all. The writer judges that, so no message changes.

**Cost.** None.

**Test.** `TestAMoveDoesNotWriteOverADeletionThatComesMeanwhile` in `client`.
