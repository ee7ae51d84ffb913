# reads-10: A revision that was never saved could hide a gap from a block's move

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A liar showed a proof from after a gap, whose bytes nobody has. `MoveWith` then accepted the revision from before the gap without the owner's consent, and that would be fresh in the new network. The command still exited with 4.

**Cause.** The move looked for a gap only after the last revision, which it may pass over if that was never saved.

**Fix.** It looks after the last revision that may have been saved.

**Cost.** None.

**Test.** `TestAnUnsavedRevisionDoesNotHideAGapFromAMove` in `client`.
