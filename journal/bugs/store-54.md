# store-54: A file could go missing unnoticed, and was deleted unread when it came back

Status: fixed.

**Found by.** A test of random faults, during the work on the fixes. Who wrote it was not recorded.

**How it showed.** In the test of random faults that showed [store-50](store-50.md). The power failed, or the disk refused a write, just as a file of the log was begun. Later the file before it went missing. The store kept its id though it had forgotten revisions, and when the file was put back, compaction deleted it.

**Cause.** Each file begins with a list of the files that the store needs. The new one had none, and got none after the restart. So the only list that named the missing file was in that file.

**Fix.** The files after the latest list are numbered in turn, since a list comes before every deletion. So a hole in those numbers is a loss.

**Cost.** Numbers are also skipped after a loss. A power cut just then costs the store one more new id.

**Test.** `TestAMissingFileIsNoticedThoughTheNextOneDoesNotListIt` in `internal/storage/store`.
