# store-51: A file that was missing while the disk was full was deleted unread when it came back

Status: fixed.

**Found by.** A test of random faults, during the work on the fixes. Who wrote it was not recorded.

**How it showed.** In the test of random faults that showed [store-50](store-50.md). A store started with a file missing and no room, and so owed the log its notes of the loss. Room was made, the peer was stopped before it wrote anything else, and the file was put back. The store took it for empty, and compaction deleted it.

**Cause.** The log takes no new list of files while notes are owed, so the index still had the old list, and was saved with it. Once the file was back, that index seemed to fit the log, though it had none of the file's rows.

**Fix.** An index whose list names files that are gone is saved without its state. The next start then rebuilds it, as it already did if the file was still missing.

**Cost.** None.

**Test.** `TestAFileThatWasMissingWhileTheLogTookNothingIsReadWhenItComesBack` in `internal/storage/store`.
