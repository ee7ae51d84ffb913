# stewards-624: A removed inviter's invitation is called cancelled, and admits once that inviter returns

Status: fixed.

**Found by.** An independent test of the operator's tools, on the real programs. `df229703` has it too.

**How it showed.** The only inviter that was left cancelled the unused invitation by its id, with exit code 0. The stewards added its maker again, and it admitted a collection. That breaks P72.

**Cause.** [stewards-342](stewards-342.md) takes it that a present inviter made the invitation. The ledger keeps no list of former ones.

**Fix.** From level 6, adding an inviter first cancels for good each unused invitation that all the present inviters have cancelled. The ledger and the command share that test, `InvitationStatus.Stopped`. The command goes by the inviters at the time of the cancellation, and not before it.
Without a level, the command could only doubt every cancellation by id, which would fail the usual case of a network with one inviter.

**Cost.** A new level, below which the bug remains. All the inviters together can cancel an unused invitation of a key that is not among them.

**Test.** `TestACancelledInvitationStaysSoWhenAnInviterReturns` in `internal/app/cli`. It had a fixed status, which no ledger could change. It now takes the status from a ledger, and also tries the invitation.
