# sim-1: One liar kept a writer from hearing why it was refused, and so stopped conditional writes

Status: fixed.

**Found by.** The simulator's [contests](../contests.md).

**How it showed.** In the simulator's contest with seed 887, a conditional write failed after 20 s with one liar against it. The liar showed a revoked writer's proposal, and the write had to ask the members about that writer. Two near members said "not allowed", the liar gave another reason, and the other four were far away. A writer over its quota was likewise told only that too few members could take part.

**Cause.** Three refusals lose a round, and it takes three with one reason to believe that reason. The round waited for the rest only for twice the trip so far. That wait grew only after a round that could still have been won.

**Fix.** The wait also grows after a lost round in which some member has failed the request, while too few agree on why and enough are still to answer.

**Cost.** None, unless a member fails requests for a reason of its own while others are silent. A round then waits longer for those.

**Test.** `TestOneLiarCannotKeepAWriterFromHearingWhyItIsRefused` and `TestTwoLiarsCannotKeepAWriterFromHearingWhyItIsRefused` in `internal/protocol/client/quorum`.
