# admitted-8: For up to a week after three members of one cohort died, a collection could add no new folder

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** `add` saved the folder and then failed, and `ls` omitted it, until the gap was written off.

**Cause.** The list had one place, and its conditional write is refused across an open gap.

**Fix.** A name that the list's cohort will not take goes into one of three supplements in other cohorts. Every revision of a supplement counts, so its writes need no condition and hide nothing. The name is entered before the manifest is written. If all four cohorts fail, `add` succeeds and warns.

**Cost.** The list has a new layout. An older program sees only its first volume, and drops the mark of a gap if it writes there. `ls` asks three more cohorts, waits for a stalled one, and reports a gap in any of them.

**Test.** `TestANewFolderIsAddedWhileTheListsCohortLooksForThreeMembers` in `e2e`, and `TestFoldersThatAreAddedAcrossAnOpenGapAreListedAndHideNoOthers` and `TestAFolderThatNoListWillTakeIsSavedAndSaysSo` in `archive`.
