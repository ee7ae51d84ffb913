# outside-43: A peer could go on refusing reads of its index after its disk had come back

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In one run of the mixed load amid bad disks, a member still answered that its index was damaged, with an input/output error, three minutes after the last fault.

**Cause.** Any failed read of the index was called damage, and remembered until the index was rebuilt. A rebuild begins with a sync of the log, which the same fault failed, and a store is never reopened after a failed sync. Nobody was told to restart the peer: that sync's error was dropped, and the peer logs only the first of a run of failures. Pebble itself keeps nothing of a failed read.

**Fix.** A read of the index that the system fails is `ErrUnreadable`, and the store forgets it with its caches. If it came in the middle of a change, the store waits until that read works, and replays the log from the saved index. Only a read that fails for a minute, on a disk that answers, leads to a rebuild. A failed sync is logged at once, wherever it happens, and upkeep then stops with that error and no other. The error no longer shows a path to strangers. The test restarts a peer whose log asks for that. It now does so however late the failed sync shows, if that same process has lived through a fault of its disk.

**Cost.** A bad sector in the index fails calls for a minute before the index is rebuilt. A failed sync still needs a restart before the store takes changes.

**Test.** `TestAFailedReadOfTheIndexDoesNotOutlastItsFault`, `TestOneFailedReadOfTheIndexChangesNoAnswer`, `TestFailedSyncsAmidOtherFaultsLoseNothingThatWasAcknowledged` (64 seeds; it has passed 1,500) and `TestAnIndexWithABadSectorIsRebuilt` in `internal/storage/store`, and `TestTheMixedLoadAmidBadDisksGetsNoWrongAnswer` in `e2e/outside`, with `-long`.
