# archive-91: An interrupted `move` or `leave` said only "context canceled"

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** After Ctrl-C, the owner was told neither that the old peers were still needed, nor that the move could be resumed.

**Cause.** The command passed on the error of whichever call had been cut short.

**Fix.** It says that it was interrupted, that the old peers must stay, and how to resume. It exits with 1, as `add` does. `leave` says that the peer goes on leaving, and that its store is still needed.

**Cost.** None.

**Test.** `TestAnInterruptedMoveSaysThatItIsNotDone` in `e2e/outside`, and `TestAnInterruptedLeaveSaysThatTheStoreIsStillNeeded` in `cmd/lanternpost`.
