# reads-452: A read by number could call a stamped revision unanchored

Status: fixed.

**Found by.** Reading the fix of reads-365, and a unit test, before any release had it. Two tries on the real programs did not show it.

**How it showed.** Three members that had just started served a copy with no stamp. Four slower ones had the stamp, and said that the term was closed.

**Cause.** Their heads came while the read looked for an order to prune. They changed the verdict, but nobody asked for their copies.

**Fix.** Such a revision stays undated, and is unconfirmed.

**Cost.** One that really is unanchored is only called unconfirmed in that case. Both exit with 9.

**Test.** `TestAReadByNumberSaysWhatItCouldNotRuleOut` in `quorum`.
