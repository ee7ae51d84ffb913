# archive-6700: A restore's marker outlived it where no lock could be had

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** On a disk without `flock`, or after another user's interrupted restore, a restore exited with 0 and left a marker. Every `--sync` and `add` then failed.

**Cause.** A marker was removed as a draft is: only by one who could open it and take an exclusive lock.

**Fix.** See [markers](../markers.md). A lock now only protects, and is probed as a shared one, which NFS grants to a reader. A draft whose lock cannot be probed goes after a minute without a change.

**Cost.** On a disk without locks, a restore that ends can remove the marker of another that is running. That one makes it again unless it is killed.

**Test.** `TestAMarkerGoesOnADiskWithNoLocks` and `TestAnotherUsersMarkerGoes` in `archive`.
