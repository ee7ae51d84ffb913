# writes-5: A silent member can hold up conditional writes to a block on which a revocation cut a write short

Status: open. The only way out that was found trades a refusal for a forged write.

**How it showed.** Two honest members have a revoked writer's unfinished write, and a third member stays silent but keeps its seat. Conditional writes to that block are refused until the next term, or until it is written without a condition.

**Cause.** Four promises are too few, and two witnesses could both be lying. To the writer, this is just like two liars with a forgery and one honest member that is cut off.

**Fix.** To believe the two after a wait would let the forgery through in the second case, so the write is refused instead. From the next term on the proposal holds up nothing (handover-1). An independent review agrees, and `TestASilentMemberDoesNotLetTwoLiarsPassOffARevokedWritersProposal` shows the second case: the writer is told the very same in both.

**Cost.** None.

**Test.** `TestASilentLiarCannotHoldUpAWriteBehindARevokedWritersProposal` in `internal/protocol/quorum`.

**Meanwhile.** If conditional writes to one block are refused just after you revoked a writer, `put` that block once without a condition.
