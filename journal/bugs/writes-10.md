# writes-10: A writer that was revoked long ago could still get a forgery carried over when a gap healed

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Two members were dead, as in admitted-2. The liar then needs only to stay silent until the term is incomplete, and to come back with a forgery that names an earlier term. The handover that healed the gap carried it over.

**Cause.** Members that were ready spoke for earlier terms only if no gap was involved. They could not do so in a gap, because the note that they had been ready might come from an incomplete term.

**Fix.** A member notes apart that it has taken over with no term missing, and says that when it closes a term. It then speaks for earlier terms in any handover.

**Cost.** A store keeps one more note for each cohort.

**Test.** `TestAWriterRevokedBeforeATermGetsNothingCarriedOutOfItWhenAGapHeals` and `TestAMemberOfAnIncompleteTermSpeaksForEarlierOnesOnlyOnceItIsWhole` in `internal/protocol/peer/cohort`.
