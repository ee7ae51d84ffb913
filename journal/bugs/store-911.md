# store-911: A peer that is started without its disk begins a new store

Status: open.

**Found by.** It is what the wait of [store-820](store-820.md) had left.

**How it showed.** In a test of the store, which makes a log in the bare mount point. It has a new id, so it vouches for nothing of the old one. But the disk's return hides what it has acknowledged, and three such members can have a cohort written off though their disks are whole, against P33 and P76.

**Cause.** Only a running store remembers its mount points. At a start, a bare one looks like a disk that was replaced.

**Fix.** None has been built. The mount points would have to be saved off that disk, and an operator would need a way to give a disk up, which is now a restart.

**Cost.** None.

**Test.** `TestAStoreThatIsOpenedWithoutItsDiskBeginsNoOther` in `internal/storage/store`.
