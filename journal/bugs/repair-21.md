# repair-21: With the stewards down, a stray was offered only after its whole grace

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** The last copy of a revision stayed with a former holder for a day, while every member lacked it.

**Cause.** A member whose term is not open was taken to be in its handover, and left alone until the grace was over. No term is open while the stewards are down.

**Fix.** Such a member is left alone only for the time that a handover takes.

**Cost.** A handover that takes longer may be sent some copies twice.

**Test.** `TestWhileNoTermIsOpenAStrayIsOfferedLongBeforeItsGraceEnds` in `internal/protocol/peer/repair`.
