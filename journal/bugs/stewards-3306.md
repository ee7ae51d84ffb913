# stewards-3306: With one liar, stewards that follow could help to decide two blocks at one height

Status: fixed.

**Found by.** A review of [following](stewards-844.md). Neither case was run on whole stewards.

**How it showed.** There were two ways.

1. Two of four follow an honest leader and a liar. They lock on a block and decide it with the liar, and the honest one misses the prevotes. In the next round both leaders prevote for another block, and so did the followers.
2. One steward has helped to decide a block that the liar hides, has forgotten that, and follows. The liar keeps the block stuck until the follower restarts. It then had a whole log, voted freely, and made a quorum with the liar and the steward that has no lock.

**Cause.** A follower did not heed its own new lock, and kept the fact that it follows only in memory. A steward that has resumed freely is safe after a restart, since the others' equal locks keep any other block from a quorum. A follower's leaders have no equal locks.

**Fix.** It prevotes for nothing but the block on which it is locked. And it notes the block in the file `followed` before it votes, so after a restart it sits that out, and resumes by the usual rule. If two of four forget a block that they have decided with a liar, no rule can help, since no honest steward then knows of it.

**Cost.** A follower that restarts in that block waits for all the others once more.

**Test.** `TestAFollowerHelpsNoQuorumThatALeaderIsNotIn` and `TestAFollowerThatRestartsDoesNotVoteFreely` in `internal/steward/comet`.
