# stewards-342: An invitation that was reported and listed as cancelled still admitted

Status: fixed.

**Found by.** An independent test of the council, on the real programs. Listed as `council/2`.

**How it showed.** One of two inviters cancelled the other's unused invitation by its id. The command exited with 0, `invitations` said `cancelled`, and a stranger registered with it. That broke P72.

**Cause.** The ledger cannot tell whose an unused invitation is, and only notes who asked. The command and the list took that note for a cancellation.

**Fix.** Both say `cancelled` only if that holds whichever inviter made it. Otherwise the command exits with 6 and asks for the whole invitation, and the list says `open unless made by`, with the keys.

**Cost.** With several inviters, the list shows an unused invitation in that way even when its own inviter has cancelled it.

**Test.** `TestAnUnusedInvitationIsCalledCancelledOnlyIfItAdmitsNobody` in `internal/app/cli`.
