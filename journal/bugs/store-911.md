# store-911: A peer that is started without its disk begins a new store

Status: fixed.

**Found by.** It is what the wait of [store-820](store-820.md) had left.

**How it showed.** In a test of the store, which makes a log in the bare mount point. It has a new id, so it vouches for nothing of the old one. But the disk's return hides what it has acknowledged, and three such members can have a cohort written off though their disks are whole, against P33 and P76.

**Cause.** Only a running store remembers its mount points. At a start, a bare one looks like a disk that was replaced.

**Fix.** A store that has a disk to itself notes its mount points beside its folder, in `store.disks`. It does not open while its folder has no log and one of those points has no disk. The operator gives the disk up by mounting another, or by deleting that file or the folder. A store that shares its home's disk has no note, since without that disk there is no key.

If the home has another path by then, the store must have a mount point of the same name, with a disk. Two earlier rules tried to work out where the point had gone, and independent tests had each begin a store in a bare one. This rule refuses when in doubt. The mark alone cannot decide, since a store that was emptied in place must start (P51).

**Cost.** A restart no longer gives a disk up. An empty disk under another name is refused in a home that has moved, until the note is deleted. The note is first made when this release opens the store, and not if the home takes no writes. An old store that lies in the bare mount point is taken for a restored backup, and gets a new id.

**Test.** `TestAStoreThatIsOpenedWithoutItsDiskBeginsNoOther`, `TestAStoreWhoseHomeHasMovedGoesByTheDiskAtItsNewPlace`, `TestAStoreWaitsForItsDiskUnderAnyNameOfItsHome`, `TestAStoreWaitsForADiskInsideItsHomeThoughThatHasMoved` and `TestAStoreThatIsRefusedForItsDiskHasEachWayBack` in `internal/storage/store`.
