# archive-54: A second `add` relied on a supplement's revision that only one member held

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** The first write of a supplement was cut short. The second `add` found its name there and exited with 0. Once that member was gone, `ls` left the folder out of a list that it called fresh. The folder itself could still be restored.

**Cause.** The fix of [archive-41](archive-41.md) covered the volumes and not the supplements.

**Fix.** The name is written again unless more than f members hold the revision that has it.

**Cost.** One or two more reads while the volumes cannot be written, and a write if they do not show enough holders.

**Test.** `TestANameThatOnlyOneMemberHasInASupplementIsEnteredAgain` in `archive`.
