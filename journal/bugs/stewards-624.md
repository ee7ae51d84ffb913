# stewards-624: A removed inviter's invitation is called cancelled, and admits once that inviter returns

Status: open.

**Found by.** An independent test of the operator's tools, on the real programs. `df229703` has it too.

**How it showed.** The only inviter that was left cancelled the unused invitation by its id, with exit code 0. The stewards added its maker again, and it admitted a collection. That breaks P72.

**Cause.** [stewards-342](stewards-342.md) takes it that a present inviter made the invitation. The ledger keeps no list of former ones.

**Fix.** None has been tried. The ledger would have to remember them, which takes a new level. To doubt every cancellation by id would fail the usual case of a network with one inviter.

**Cost.** None.

**Test.** `TestACancelledInvitationStaysSoWhenAnInviterReturns` in `internal/app/cli`.
