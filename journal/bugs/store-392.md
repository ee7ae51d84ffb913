# store-392: A last holder could not start on a read-only disk

Status: fixed.

**Found by.** An independent test of rare faults. Listed as `leads/2`.

**How it showed.** The only holder of a block was restarted on a disk that had been mounted read-only. It exited with 1, and the block could not be read.

**Cause.** The locks, the log and the index were all opened for writing.

**Fix.** On a read-only file system the peer takes a shared lock, opens the log and the index for reading, and leaves a torn tail in place. It then runs as any peer whose disk takes no writes.

**Cost.** It needs a restart to write again. A file system that fails even a sync still keeps it from starting, since what it shows may not be on the disk.

**Test.** `TestAStoreOnAReadOnlyDiskOpensAndServes` in `internal/storage/store`.
