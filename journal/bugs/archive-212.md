# archive-212: After a whole move, the owner's return to an older text made every later `move` exit with 4

Status: fixed.

**Found by.** A trial of moves, on the real programs.

**How it showed.** A flag had been on and off, and was moved. The owner put it on in the new network. Every later `move` reported a conflict, though the guide says that it does not for a block that has been wholly moved.

**Cause.** The owner's write was taken to have buried the newest copy, as a move's own late write does, and so the move seemed to be unfinished.

**Fix.** A write of the owner's that repeats what has been moved already no longer counts as burying anything.

**Cost.** None.

**Test.** `TestTheOwnersReturnToAnOlderTextAfterAWholeMoveIsNoConflict` in `client`.
