# reads-361: After peers restarted, an unanchored revision was read with exit code 0

Status: fixed. Listed as `anchors/2`.

**Found by.** An independent test of anchoring, on the real programs.

**How it showed.** With the stewards down, `get --revision` exited with 9, and after the peers had restarted with 0 and `"undated": true`.

**Cause.** A peer that had heard nothing gave the horizon zero, as did one that had heard that no term is closed. Undated was always taken for young. A copy with no stamp also outranked one with a late stamp.

**Fix.** A peer that has heard says at least 1. An undated revision is unconfirmed unless t members have heard that its term is open. A late stamp outranks none.

**Cost.** A sound, unstamped revision is unconfirmed in the same case.

**Test.** `TestAReadByNumberSaysWhatItCouldNotRuleOut` in `quorum`, `TestACopyWithoutItsLateStampDoesNotHideThatStamp` in `tally`, and `TestAHorizonIsZeroOnlyUntilTheStewardsHaveBeenHeard` in `membership`.
