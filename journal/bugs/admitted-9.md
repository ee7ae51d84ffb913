# admitted-9: A gap stopped being healable after 64 terms

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** At 5% rotation an hour, the gap's own charter was dropped after five days. The missing members could then return in vain, and the gap was written off.

**Cause.** The ledger kept the newest 64 charters of a cohort.

**Fix.** It keeps what a handover needs: the terms since the last ready one, the term that opened the gap, and the gap's own. The terms between were taken over by a ready one. A handover may skip from a term that its successor shows to have been ready to the signed charter whose number is the end of the gap.

**Cost.** None. A handover in a long gap has fewer terms to ask. A gap that itself spans over 60 failed handovers is still cut short.

**Test.** `TestAGapCanBeHealedForAsLongAsItIsLookedFor` in `internal/protocol/steward/ledger`, and `TestAGapHealsWithoutTheTermsThatWereTakenOverSince` in `internal/protocol/peer/cohort`.
