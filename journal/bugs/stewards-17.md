# stewards-17: An inviter could grow the ledger by false cancellations

Status: fixed.

**Found by.** The review from outside of `b1b6fac` listed it, among what the documents had already admitted. Who first found it was not recorded.

**How it showed.** Every cancellation of an invitation that does not exist was kept for good.

**Cause.** The ledger cannot tell an unused invitation from a made-up one, nor when it expires, and set no limit.

**Fix.** An inviter may have 1,024 cancellations of invitations that the ledger has never seen.

**Cost.** Beyond that, only a vote of the stewards cancels an unused invitation.

**Test.** `TestAnInviterCannotGrowTheLedgerByFalseCancellations` in `internal/protocol/steward/ledger`.
