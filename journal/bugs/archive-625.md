# archive-625: `add` saves an unmounted disk as a deletion unless its mount point is bare and untouched

Status: open.

**Found by.** An independent test of the fix of [archive-473](archive-473.md), with real mounts.

**How it showed.** `add` exited with 0 if the mount point held a marker or an empty folder, or had been made or touched by `chmod` since two seconds before the last revision. The files stay in the older revisions.

**Cause.** Only folders that are empty and unchanged are compared with the last revision.

**Fix.** None has been tried. To compare every unchanged folder would catch the markers, but would read the whole last index in each `add`. A mount point that has changed looks just like a folder that was emptied, unless a revision records where disks were mounted.

**Cost.** None.

**Test.** `TestAMountPointWithAMarkerInItIsKnownToo` in `archive`.
