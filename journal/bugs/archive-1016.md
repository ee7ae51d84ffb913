# archive-1016: `add` of a subfolder of a disk does not notice that the disk is away

Status: open.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** `/mnt/disk` was not mounted, and a job made `/mnt/disk/archive` and wrote a file there. `add /mnt/disk/archive` exited with 0, and the newest revision had none of the 50 files. They stay in the older revisions.

**Cause.** The [record of mounts](../mounts.md) names only the top and what is below it.

**Fix.** None. We tried to record the top as a mount point whenever a disk is mounted above it. That refused this case, but `16b57e0d` then refused the same tree, with its disk mounted, once any file was deleted. It would also miss a disk below another mount, such as `/home`.
A fix needs a new kind of entry in the record, which changes its format.

**Cost.** None.

**Test.** `TestADiskAboveTheTreeIsMissedWhenItIsAway` in `archive`.
