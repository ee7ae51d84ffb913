# writes-40: Two liars could lure a write to a seq that an honest member refuses, if the block was busy

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test of what [writes-33](writes-33.md) had left. A write lost several races in a row to an ordinary rival, at four honest members. Two liars showed a revoked writer's seq above 2⁶² each time, and the write went there, and ended as unknown after 10 s.

**Cause.** With the two liars, the first honest member's bid ended the round. So the write never heard that more members had outbid it than can be lying, and each round counted as one that liars might have cost it.

**Fix.** While both those who show such a seq and those who show a plain one are no more than f, a lost round goes on listening, and [writes-55](writes-55.md) has made that long enough for distant members. A rival that got ahead of the write at f members or fewer is [writes-43](writes-43.md).

**Cost.** Such a round may wait for the silent members as one that is merely refused does. Rounds in which nobody shows such a seq are unchanged.

**Test.** `TestLiarsCannotLureAWriteThatKeepsLosingRaces` in `internal/protocol/client/quorum`.
