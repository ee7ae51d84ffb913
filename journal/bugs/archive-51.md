# archive-51: The `move` after one that was killed failed with conflicts

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** The second run exited with 4 and said that blocks had other content. Only a third run finished.

**Cause.** A killed run leaves a write pending. The next conditional write must finish that, and then reports a conflict, which the move took for somebody else's write.

**Fix.** After a conflict the move reads the log again, and goes on if it recognises what is there.

**Cost.** None.

**Test.** `TestTheMoveAfterOneThatWasKilledFinishes` in `e2e`, which kills a move at each of its votes and proofs.
