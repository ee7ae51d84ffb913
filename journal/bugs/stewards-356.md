# stewards-356: A steward could not cancel its own invitation by its id

Status: fixed.

**Found by.** An independent test of the operator's tools, on the real programs.

**How it showed.** The command cast a vote instead, and the invitation went on admitting. That broke N65.

**Cause.** An id does not show its inviter, and a steward voted unless it knew the invitation for its own.

**Fix.** A steward that is an inviter first cancels as one, and votes if that has not stopped the invitation.

**Cost.** None.

**Test.** `TestAStewardCancelsItsOwnInvitationByItsID` in `cmd/lanternpost`.
