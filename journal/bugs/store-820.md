# store-820: A disk that was mounted again cost its store the id, and a new store began in the bare mount point

Status: fixed.

**Found by.** An independent test of the operator's tools.

**How it showed.** The disks of three running members were unmounted, and mounted again whole. Each store took a new id, and the cohort was written off within a minute, which broke P76 and P33. While a disk was away, its peer made a new store in the mount point. In a test of the store, that one acknowledged writes, which the disk's return would hide.

**Cause.** A segment that was missing, or had another inode, counted as a loss whatever the reopened log held. `Mount` made the folder anew on whichever disk its path led to.

**Fix.** A store remembers the mount points on its path, and stays out of service while one of them has no disk. Once reopened, it keeps its id if every segment reaches as far as it did, unsynced records included, and the replay finds no loss. A store that is deleted, or replaced by a backup or by another store, takes a new id as before.

**Cost.** A peer whose disk is unmounted for good needs another disk there, or a restart. The index is still rebuilt from the whole log after a remount. A peer that is started without its disk still begins a new store, and so does one whose disk lay over another mount at the same point. A peer whose whole home is away can leave small files, such as its findings, in the mount point.

**Test.** `TestAStoreWaitsForItsUnmountedDisk` and `TestAStoreThatIsReplacedWhileOpenKeepsItsIDOnlyIfNothingIsMissing` in `internal/storage/store`.
