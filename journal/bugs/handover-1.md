# handover-1: Two liars got a revoked writer's forgery saved by the owner's own client, if three honest members were far away

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A write that a revocation had cut short was pending at all five honest members, three of them 120 ms away. Two liars showed a proposal signed since, and the next conditional write finished that one.

**Cause.** A round that had given up on the distant members counted as a standoff, after which fewer witnesses would do.

**Fix.** There is a standoff only when every member has promised, or when t have and the rest have had four seconds, with growing patience. It is judged anew for each round. A proposal from an earlier term is passed over once more than f members of the open term lack it, since every honest member has taken over whatever may have been proven then.

**Cost.** A conditional write that meets a real standoff while a member is silent takes over four seconds.

**Test.** `TestDistantMembersDoNotLetTwoLiarsPassOffARevokedWritersProposal` and `TestARevokedWritersProposalFromAnEarlierTermHoldsUpNoWrite` in `internal/protocol/client/quorum`.
