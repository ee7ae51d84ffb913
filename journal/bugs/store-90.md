# store-90: On a disk with no free inodes, compaction can free nothing

Status: open. No fix has been tried.

**How it showed.** On a tmpfs with no inodes left, and then in a test. Of 50 revisions 49 were removed, and the store still took all its 2.5 MB, in five files. Nothing is lost, and the space comes back once there are inodes again.

**Cause.** If the last file is among those to be emptied, compaction first begins a new one. When that fails it gives up the whole plan, also for files that hold nothing any more, whose deletion would free inodes.

**Fix.** None yet. A fix would go on without the last file.

**Cost.** None.

**Test.** `TestCompactionFreesSpaceOnADiskWithNoFreeInodes` in `internal/storage/store`.

**Meanwhile.** If a peer's disk has run out of inodes (see `df -i`), pruning may give it no space back; nothing is lost, so delete some files there that are not the peer's.
