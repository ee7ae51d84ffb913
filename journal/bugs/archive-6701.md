# archive-6701: Other restores took a marker away

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A `--sync` of the folder above, or a restore of another collection's namesake, removed the marker of a half-restored tree. A file that could not be read was taken for an edit. `add` then dropped or reverted files.

**Cause.** Any sync stood in for every marker, a marker's name had no collection or depth, and a failure to make one was dropped.

**Fix.** See [markers](../markers.md).

**Cost.** None.

**Test.** `TestAMarkerOutlastsRestoresOfOtherFiles` and `TestAFileThatCannotBeReadIsNotTakenForEdited` in `archive`.
