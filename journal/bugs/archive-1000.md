# archive-1000: `add` saved a disk that was ejected during the upload as a deletion

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** The disk was unmounted and its mount point removed, as a desktop does. `add` exited with 0, and the newest revision had none of the disk's 50 files.

**Cause.** The fix of [archive-767](archive-767.md) checked a mount point as the upload opened it, and one that has gone is never opened.

**Fix.** The upload fails unless it has opened every mount point that the first look found.

**Cost.** None.

**Test.** The record of mounts has since given way to [a simpler rule](../mounts.md). `TestWhatGoesAwayDuringAnAddIsNotSavedAsDeleted` in `archive` tests that.
