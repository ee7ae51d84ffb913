# store-488: A store learns that it has no free inodes only when it needs one, so one write can exit with 6

Status: fixed. Listed as `store-110`.

**Found by.** It is what [store-110](store-110.md) had left.

**How it showed.** The store admits a write, and then cannot keep it. That goes against P59.

**Cause.** It does not ask the disk how many files it can make.

**Fix.** Whenever the store asks the disk for its free bytes, which is at each heartbeat and after at most a mebibyte, it asks for its free inodes too. If there are none, and a trial confirms that, it is full and admits only what makes room.

**Cost.** Such a peer is full sooner, by what its last file could still have taken. As with bytes, another program can take the last inode between a look and a write. A user's quota of inodes still shows only when a file is refused.

**Test.** `TestAStoreWithNoFreeInodesAdmitsNoWriteThatItCannotKeep` and `TestFilesWrittenSinceTheIndexWasSavedAreFreedOnARealDisk` in `internal/storage/store`.
