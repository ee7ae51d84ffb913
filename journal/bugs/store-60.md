# store-60: A file that was half created could make a torn write pass for a loss

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In one of 1,500 random runs of power cuts, full disks and failed writes, a store took a new id though it had lost nothing. The release before does the same.

**Cause.** Compaction may begin a file before the last one is full. If that failed and left an empty file, as in [store-14](store-14.md), the store went on writing to the old one. After a crash that was no longer the last file, so its torn end counted as damage.

**Fix.** If such a failure may have left a file, the store takes no record until it has begun that file. If it has left none, the store goes on as before, so a full disk still takes the removals that make room.

**Cost.** Writes fail for as long as the file that was left cannot be opened.

**Test.** `TestAFileThatWasHalfCreatedDoesNotMakeATornWriteALoss` in `internal/storage/store`.
