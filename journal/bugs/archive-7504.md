# archive-7504: `add` published the old copy beneath a mount point

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A disk was not mounted, and every one of its files had an older copy beneath it. `add` exited with 0.

**Cause.** Below a mount point whose disk had gone, only absent files counted as lost.

**Fix.** There a file with other bytes counts as lost too.

**Cost.** If a disk's files are moved to its mount point and edited before the next `add`, that takes `--remove` once.

**Test.** `TestAnOldCopyBeneathADiskIsNotPublished` in `archive`.
