# archive-6704: `add` published old bytes after a power cut

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A file was overwritten and synced with `fdatasync`, and the power was cut. Every later `add` exited with 0, and kept the old bytes.

**Cause.** A stamp went by the inode, size and times. The times had not reached the disk.

**Fix.** A stamp holds for one boot and one mounting of its disk. See [stamps](../stamps.md).

**Cost.** The first `add` after a restart or a new mounting reads every file. Before Linux 6.8, each does on Btrfs and ZFS, and in a container without `/sys`.

**Test.** `TestAStampDoesNotOutlastItsMount` in `archive`, which needs root.
