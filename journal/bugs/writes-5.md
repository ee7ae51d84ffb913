# writes-5: A silent member can hold up conditional writes to a block on which a revocation cut a write short

Status: open. The only ways out that were found trade a refusal for a forged write or a false condition.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Two honest members have a revoked writer's unfinished write, and a third member stays silent. Conditional writes to that block are refused until the third answers, or the block is written without a condition. If the term is handed over without the third, only such a write ends it. The same can follow a handover when members keep several different tries of that writer's. With over f members lying, out, or slower than a lease at a handover, a liar and the revoked writer can bring it about for any block of the collection.

**Cause.** Four members that lack the write are too few to show that it was never proven, and two witnesses could both be lying. To the writer, this is just like two liars with a forgery and one honest member that is cut off.

**Fix.** To believe the two after a wait would let the forgery through in the second case, which was writes-4, so the write is refused after about four seconds, and says why. An independent review agrees, and `TestASilentMemberDoesNotLetTwoLiarsPassOffARevokedWritersProposal` shows the second case: the writer is told the very same in both. Members could tell each other what they hold when they learn of a revocation. That would make this rarer, but would let a liar forge for as long as such word is taken, and was not built. A second independent review, of the rule as it now is, agrees.

**Cost.** None.

**Test.** `TestASilentLiarCannotHoldUpAWriteBehindARevokedWritersProposal` in `internal/protocol/client/quorum`.

**Meanwhile.** If conditional writes to a block, or its `prune`, are refused because of a revoked writer's unfinished write, `put` that block once without a condition.
