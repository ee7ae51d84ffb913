# store-90: On a disk with no free inodes, compaction can free nothing

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** On a tmpfs with no inodes left, and then in a test. Of 50 revisions 49 were removed, and the store still took all its 2.5 MB, in five files. Nothing is lost, and the space comes back once there are inodes again.

**Cause.** If the last file is among those to be emptied, compaction first begins a new one. When that fails it gives up the whole plan, also for files that hold nothing any more, whose deletion would free inodes.
On a real disk there were two more obstacles. No file was deleted until the index had been saved, which takes new files too. And once the last file was full, it took neither compaction's records nor an order to prune.

**Fix.** If no file can be made although the disk has bytes to spare, compaction goes on in the last file, with the files that are empty or else the emptiest one. Removals and orders to prune go into that file too.
If the index cannot be saved for the same reason, emptied files are deleted first, oldest first, once the log has synced its record that they are not needed. The file in which a saved index may end, and all later ones, stay until the next save, or a restart would take their absence for a loss. That leaves [store-100](store-100.md).

**Cost.** The last file can grow to about four times its usual size, or 4 MiB if that is more (five times since [store-111](store-111.md)). A restart between such a deletion and the next save rebuilds the index. As after any rebuild, a proposal that was removed may then come back; one that was pruned does not.

**Test.** `TestCompactionFreesSpaceOnADiskWithNoFreeInodes`, `TestCompactionFreesSpaceOnARealDiskWithNoFreeInodes`, `TestAnOrderToPruneFreesSpaceThoughTheLastFileIsFullAndNoOtherCanBeMade` and `TestCrashAtAnyPointOfCompactionWithNoFreeInodesLosesNothing` in `internal/storage/store`.
