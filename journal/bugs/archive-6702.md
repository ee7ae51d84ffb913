# archive-6702: A marker spoilt the copy that would repair a folder

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** After a failed restore into the original, `check --repair-from` called that different, and the folder stayed lost.

**Cause.** The index was made again with the marker as an entry.

**Fix.** A copy is read without markers and drafts. If it has drafts and that is not enough, it is read with them, as earlier releases stored it.

**Cost.** None.

**Test.** `TestACopyWithAMarkerAndADraftMendsAnIndex` in `archive`.
