# archive-6703: A sync could not delete on a full disk

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** With no free inode, `restore --sync` failed at each deletion, on every run.

**Cause.** Every change waited for the marker.

**Fix.** A deletion makes nothing of the revision missing, so it goes ahead if there is no room for the marker.

**Cost.** None.

**Test.** `TestASyncDeletesThoughTheDiskHasNoRoomForAMarker` in `archive`.
