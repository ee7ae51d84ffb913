# archive-50: A move took the mark of a lost term off the list of folders

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A supplement had a name with the mark of a gap that had been written off. Once the collection had been moved to a new network, the list no longer said that folders might be missing.

**Cause.** Since [outside-14](outside-14.md) such a mark does not count if the block's cohort has no gap, and a cohort of the new network has none.

**Fix.** The mark always counts in a revision that has a condition. A move gives each of its writes one, and no other write of a name to a supplement has any.

**Cost.** The mark of a gap that had healed counts again after a move, until `--mend-list` takes it out.

**Test.** `TestAMarkInASupplementOutlastsAMove` in `archive`.
