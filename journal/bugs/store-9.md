# store-9: A store that could not be reopened gave zero for its mark

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test: a running store had to read its log again while the disk failed reads. Until the disk was back, its mark was zero. Heartbeats carry the mark, and the peer notes it on file, so a store that had lost nothing looked like one restored from a backup.

**Cause.** The mark was taken from the newly opened log, before that had been replayed.

**Fix.** The old mark stands until the replay has succeeded. A reopened store is also held to it, as one that starts is to the mark on file.

**Cost.** None.

**Test.** `TestAChangeThatAFailedReadHasSpoiltIsReplayedWhenTheDiskIsBack` in `internal/storage/store`.
