# archive-42: After `--mend-list`, a folder could drop out of a list that was called fresh

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A folder that was added during a gap was left out with no warning, whenever one read of its supplement's revision failed.

**Cause.** Mending excuses the earlier revisions of a supplement that cannot be read, and one of those was the only place that had the name.

**Fix.** Mending first enters the supplement's names in the volumes.

**Cost.** Mending takes a write for each such name, and fails while the volumes cannot be written.

**Test.** `TestMendingTheListLeavesNoNameThatCanGoMissingInSilence` in `archive`.
