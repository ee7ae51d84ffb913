# sim-4: Two liars could keep a log from members who are far away

Status: fixed.

**Found by.** The simulator's [contests](../contests.md).

**How it showed.** In the contest with seed 7001034, a log was refused as unconfirmed with only two liars against it. They had given false addresses, and two far members answered at their true ones just after the search had ended.

**Cause.** A search waits only so long for a member that is said to be in two places, and then goes by the votes, which liars can win. The listing threw away the answers that came later.

**Fix.** The listing takes those answers, and asks a member that has been silent again where it has just answered.

**Cost.** A log that cannot be confirmed may wait for such an answer, for five seconds at most.

**Test.** `TestAFarMembersLateAnswerCorrectsItsAddress` in `internal/protocol/client/quorum`.
