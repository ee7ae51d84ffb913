# store-912: A peer does not wait for a disk that lay over another mount

Status: fixed.

**Found by.** It is what the wait of [store-820](store-820.md) had left.

**How it showed.** In a test of the store, which makes a log on the disk beneath, with the results of [store-911](store-911.md). Stewards use the same check.

**Cause.** The check asks only whether some disk is mounted at the point.

**Fix.** A mount point also remembers the mounts that lay beneath the disk, each by its device and its folder there. It counts as bare while one of those is the visible one. The note of [store-911](store-911.md) has them too.

**Cost.** It takes Linux 5.8 or later. Elsewhere the check is as it was, and so it is after a reboot that gives the disk beneath another device number. A new disk that gets the number of one that lay beneath is refused, until `store.disks` is deleted.

**Test.** `TestAStoreWaitsForADiskThatLayOverAnother` and `TestAStoreGoesOnWithADiskThatWasMountedOverItself` in `internal/storage/store`.
