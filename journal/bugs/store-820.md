# store-820: A disk that was mounted again cost its store the id, and a new store began in the bare mount point

Status: fixed.

**Found by.** An independent test of the operator's tools.

**How it showed.** The disks of three running members were unmounted, and mounted again whole. Each store took a new id, and the cohort was written off within a minute, which broke P76 and P33. While a disk was away, its peer made a new store in the mount point. In a test of the store, that one acknowledged writes, which the disk's return would hide.

**Cause.** A segment that was missing, or had another inode, counted as a loss whatever the reopened log held. `Mount` made the folder anew on whichever disk its path led to.

**Fix.** A store remembers the mount points on its path, and stays out of service while one of them has no disk, unless a link has been changed to lead elsewhere. An independent test found that the wait at first lacked that exception.

Keeping the id was built in `f2e97456`, and taken out before any release. It compared the segments' markers and lengths, but two stores that descend from one copy share their markers. In an independent test, seven peers kept their ids on longer forks, and `get --strict` returned superseded bytes. A fork can have the same id and even the same last record, so only a digest of the records would be certain, and a start does not read them all.
The peer now [starts anew](../starting-anew.md) once the disk is back, and keeps such a digest of what it has written to the last segment.

**Cost.** A peer whose disk is unmounted for good needs another disk there, or the steps of [store-911](store-911.md). The wait at first left that bug and [store-912](store-912.md). A peer whose whole home is away can leave small files, such as its findings, in the mount point. The disk gets its findings and its directory again when each next changes. For the findings that is at once, since the new start is itself a finding.

**Test.** `TestAStoreKeepsItsIDWhenItsDiskIsMountedAgain`, `TestAStoreThatIsReplacedByAWholeCopyKeepsItsID` and `TestAStoreFollowsItsLinkToAnotherDisk` in `internal/storage/store`, and `TestAPeerWhoseStoreIsReplacedByAWholeCopyStartsAnewOnIt` in `internal/peer`. `TestAStoreThatIsReplacedWhileOpenKeepsItsIDOnlyIfNothingIsMissing` has the fork.
