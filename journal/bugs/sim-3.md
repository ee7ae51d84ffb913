# sim-3: Two liars could lure a write to a seq that an honest member would not take yet

Status: fixed.

**Found by.** The simulator's [contests](../contests.md).

**How it showed.** In the contest with seed 7000972, a write failed after 10 s with only two liars against it. They showed a revoked writer's seq above 2⁶², and gave their permits for it. One honest member had known the term for less long, and refused that seq. The liars then withheld their votes.

**Cause.** The write went by such a seq after any lost round, even one that had only ended before the far members answered. Liars count among the t permits, and a write cannot go back below what it has signed.

**Fix.** While the members who have yet to answer could still carry the round, the write ignores such a seq, until it has waited about a second for them. The trick now takes a third member that fails or is slower than that, which is beyond f.

**Cost.** A write that needs the one member with such a seq, because two others are down, takes about two seconds longer.

**Test.** `TestLiarsCannotLureAWriteToASeqThatOneHonestMemberRefuses` and `TestAWriteGoesAboveAHighSeqOfAMemberThatItNeeds` in `internal/protocol/client/quorum`.
