# repair-30: The last proof of a revision was dropped as turned away by members who had not been offered it

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** The holder's wait was over. Only a liar answered its survey, and so only the liar was offered the proof. All answered the second survey, said that they lacked it, and the holder dropped it.

**Cause.** The fix of [repair-28](repair-28.md) took everyone who answered the second survey to have been offered the proof after the first.

**Fix.** The holder notes which revisions each member has taken, and counts only those members.

**Cost.** None.

**Test.** `TestABareProofIsNotTakenForTurnedAwayByMembersWhoWereNotOfferedIt` in `internal/protocol/peer/repair`.
