# archive-767: `add` saved a disk that was unmounted during the upload as a deletion

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** `add` exited with 0, and the newest revision lacked 50 files of 51.

**Cause.** Only the first look at the tree was judged, and not what was then stored.

**Fix.** The upload checks each [mount point](../mounts.md) again once it has opened it. If the counts have changed, the stored tree is also judged as the first look was.

**Cost.** The chunks that were uploaded before such a refusal stay.

**Test.** The record of mounts has since given way to [a simpler rule](../mounts.md). `TestWhatGoesAwayDuringAnAddIsNotSavedAsDeleted` in `archive` tests that.
