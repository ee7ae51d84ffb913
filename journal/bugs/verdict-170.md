# verdict-170: `where` called sound files lost while new members were still fetching them

Status: fixed.

**Found by.** A trial of folders, on the real programs.

**How it showed.** All seven members of a cohort left, each with a limit on its bandwidth. `where` called 17 of 300 files lost and none unknown, and those that were tried could be restored at once.

**Cause.** A handover brings only proofs, and the bytes follow from the former members. A member that showed the proof without the bytes counted as heard, though it had not given up on them. It is what [verdict-130](verdict-130.md) and [verdict-140](verdict-140.md) had left.

**Fix.** If a chunk has no holder, such members are asked for their findings, and each counts as not heard until it reports the loss. Once more than f report it, which is also what `status` takes, the file is lost whatever the others do, so f liars can neither make a file lost nor keep it unknown. A member with more losses than its book can list is taken to report them all. The JSON's `lost` and the exit code are as before.

**Cost.** A real loss reads as unknown until the members report it. With the public timers that takes 15 minutes, or an hour if somebody pleads that it is busy. Members report no revision that was never saved, so a lost chunk that also has such a revision under one of its names stays unknown. A search that meets a chunk with no holder fetches each member's findings once.

**Test.** `TestAChunkThatMembersAreStillFetchingIsUnknownUntilTheyReportItsLoss` in `internal/protocol/client/survey`, and `TestOneBusyMemberCannotKeepAReportedLossUnknown` in `archive`. The last case of `TestAMemberThatStaysBusyLeavesALossUnknownAndCannotWithholdTheAnswer` expected a sure loss from six members that had only the proof and reported nothing, which is this bug. They now vouch that they have nothing, so it still shows that one dead member does not make a loss unknown.
