# writes-13: Two liars and a writer could hold up a prune over the quota for ever

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test. The quota was spent, and no honest member had anything pending. Two liars showed a present writer's proposal, and refused to vote for it. In each attempt they showed another, and the prune ran out of time.

**Cause.** The prune did without the members who showed a write that it had found no room to finish, but it knew that write by its id, and took each new one on one member's word.

**Fix.** Once it has found no room to finish one pending write, it does without all that f or fewer members have. Liars who show a write that one or two honest members also have can still hold it up, as a silent member can, which is writes-12.

**Cost.** None.

**Test.** `TestLiarsCannotHoldUpAPruneWithEverNewWritesThatThereIsNoRoomFor` in `internal/protocol/client/quorum`.
