# archive-70: `move` undid the owner's return to an older text

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A move had yet to write some old revision. The owner put that same content in the new network by hand, meaning it to be the newest. The next run wrote the newest old revision over it, and exited with 0.

**Cause.** A move recognised its own writes by their content. [archive-69](archive-69.md) had ended that for deletions only.

**Fix.** Any write without a move's mark is the owner's, unless it repeats the newest old revision. It counts as a copy of the old one, but the move does not write over it, and names the block.

**Cost.** An earlier release did not mark all its writes. If it has left a block on such a write, and the old network has something newer, `move` exits with 4 until the owner puts that content.

**Test.** `TestAMoveDoesNotUndoTheOwnersPutOfAnOlderText` in `client`. `TestAMoveThatSucceedsLeavesNothingBehindAndUndoesNothing` no longer excuses this.
