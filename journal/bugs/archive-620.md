# archive-620: A stall during a second `move` wrote old revisions over the newest

Status: fixed.

**Found by.** An independent test of the operator's tools, on the real programs.

**How it showed.** The new peers paused for 12 s. The move wrote old revisions again in all 20 blocks, and at a tight quota left nine on old content. That broke P73. It came with [archive-324](archive-324.md), and `df229703` does not have it.

**Cause.** Any refused read of a copy counted as its loss.

**Fix.** A copy is lost only if t members answer and no more than f of them hold it. After any other refusal the move fails, and leaves the block alone.

**Cost.** A refused read is followed by one for the proof alone.

**Test.** `TestAMoveDoesNotTakeSilenceForALostCopy` in `client`. The test of archive-324 had used silence to stand for a loss, and now has the members say that they lack the bytes.
