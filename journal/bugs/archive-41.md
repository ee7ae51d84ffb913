# archive-41: A saved folder could be left out of a list that was called fresh, because one member had its name

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** The write of the list was cut short with its proof on one member. `add` read the list again, found its name, and exited with 0. Once that member was gone, `ls` left the folder out with no warning.

**Cause.** `add` took any proven revision of the list for a saved one, as it does not for manifests and chunks.

**Fix.** A volume that no more than f members hold is written again.

**Cost.** One more write of the list in that case.

**Test.** `TestANameThatOnlyOneMemberHasIsEnteredAgain` in `archive`.
