# store-100: With no free inodes, compaction cannot free the files written since the index was last saved

Status: fixed. It is what [store-90](store-90.md) has left.

**Found by.** The work on store-90.

**How it showed.** In a test. A store filled several files after its index was last saved, the disk ran out of inodes, and none of those files was freed. A busy peer saves its index every 30 s, or after 64 MiB, so this concerns its last few files. Older ones are freed, and if that leaves inodes enough to save the index, so are these.

**Cause.** The saved index says in which file it ends. If that file is gone, a restart takes it for a loss, and the store takes a new id. A save that has failed may still have reached the disk, so later files must stay too.

**Fix.** The spare of [store-113](store-113.md) also holds 18 inodes, which compaction gives up if it cannot save the index. It is made only while 64 are free. A restart could instead tell such a file from a lost one by the log's own record of what was emptied. That was not tried, since it would weaken the check that finds a restored backup.

**Cost.** Those inodes.

**Test.** `TestFilesWrittenSinceTheIndexWasSavedAreFreedWithNoFreeInodes` and `TestFilesWrittenSinceTheIndexWasSavedAreFreedOnARealDisk` in `internal/storage/store`.
