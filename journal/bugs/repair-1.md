# repair-1: Read errors that passed made a peer delete its own intact copies

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Reads of the disk failed for a moment, while writes worked. One step of upkeep, one read of each proof, or one start then cost the store all of its revisions for good.

**Cause.** The log called every I/O error damage. The store answered damage with a durable removal, compaction deleted what it could not read, and a start read errors as zeros and deleted the good index.

**Fix.** Only a wrong checksum or a short file is damage. An I/O error is `ErrUnreadable`, and fails the call, the compaction or the start. A sector that has failed for over a minute, on a disk that reads others, is set aside: repair seeks another copy, its file is not deleted, and upkeep takes it back if it reads again. A start passes over at most 256 bad sectors, keeps their files, and reads the log again once one of them answers. Damaged bytes are set aside in the same way. The simulated disk can now fail reads and lose files.

**Cost.** A bad sector is repaired after a minute or two, and no longer at once. A file that holds something set aside is not compacted. A store with over 256 bad sectors in what it must read does not open until it has been copied.

**Test.** `TestAStoreThatOpensDuringReadErrorsDeletesNothing`, `TestReadErrorsThatPassCostNoRevision`, `TestReadsThatFailAndFilesThatComeBackCostNothing` and `TestASectorThatStaysUnreadableIsSetAsideUntilThereIsAnotherCopy` in `internal/storage/store`.
