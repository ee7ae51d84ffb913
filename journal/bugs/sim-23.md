# sim-23: A liar could drag out a log for as long as it had pruned revisions to list

Status: fixed.

**Found by.** The simulator's [contests](../contests.md), when their slowest calls were traced.

**How it showed.** In a contest whose gang was made to answer slowly far more often, a log took 9.6 s, though five honest members had listed theirs within one. A liar sent some forty pages of one revision each.

**Cause.** A log waits for the remaining members while they show anything new, and revisions that an order had pruned counted as new, though the log leaves them out.

**Fix.** No member is asked for another page once it has gone below what a proven order keeps.

**Cost.** None.

**Test.** `TestALiarCannotDragOutALogWithRevisionsThatArePruned` in `internal/protocol/client/quorum`.
