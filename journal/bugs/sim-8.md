# sim-8: A liar could still lure a write to a seq that honest members refuse, once those had outbid it

Status: fixed.

**Found by.** The simulator's [contests](../contests.md).

**How it showed.** In the contest with seed 20013576, a put failed after 10 s with one liar against it. The last writer's clock had been ahead, so honest members outbid the first proposal. The liar showed a revoked writer's seq above 2⁶², and gave the fifth permit for it. Two honest members would not take that seq yet.

**Cause.** Since [sim-3](sim-3.md) a write ignores such a seq if the members who have yet to answer could carry the round. It did not count those who had only shown a plain seq, which the next attempt goes above.

**Fix.** Those count too. If they are no more than f, and so may all be lying, that is for three rounds at most.

**Cost.** A write that needs the one member with such a seq, and that liars also outbid, takes three more rounds.

**Test.** `TestLiarsCannotLureAWriteThatHonestMembersHaveOutbid` and `TestLiarsCannotKeepAWriteBelowAHighSeqOfAMemberThatItNeeds` in `internal/protocol/client/quorum`.
