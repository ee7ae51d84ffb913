# store-488: A store learns that it has no free inodes only when it needs one, so one write can exit with 6

Status: open. Listed as `store-110`.

**Found by.** It is what [store-110](store-110.md) had left.

**How it showed.** The store admits a write, and then cannot keep it. That goes against P59.

**Cause.** It does not ask the disk how many files it can make.

**Fix.** None has been tried. It could make its next file ahead of time.

**Cost.** None.

**Test.** `TestAStoreWithNoFreeInodesAdmitsNoWriteThatItCannotKeep` in `internal/storage/store`.
