# stewards-120: A cohort was left with a term that could not open, because a seat waited to be given back

Status: fixed.

**Found by.** CI, in `TestWithThePublicTimersStopsCostNoWriteAndSilenceCostsLittle`.

**How it showed.** After a round of restarts, three members of a cohort were paused just before it got a new term. That term named all three, so it could not open. Five other peers were free, but no further term came, and the cohort refused every write for the rest of the test. It would have done so until the three were absent, after ten minutes.

**Cause.** A review first gives seats back to members that have returned, and judges the cohort by the seats that result. But it issued those seats only if the present term was ready. Here two of the three silent members were stand-ins, so the review counted six live members, saw no need to replace anybody, and then dropped the seats that it had counted on. A steward's checkpoint from the failed run showed exactly that. In the same way, a seat that waited to be given back kept full members from being replaced in a term that they held up.

**Fix.** Seats that are given back also start a term if the present one cannot open, because too many of its members are gone or full.

**Cost.** None was measured. The ledger's rules stay at version 4, as for [stewards-90](stewards-90.md).

**Test.** `TestATermThatCannotOpenIsEndedThoughASeatWaitsToBeGivenBack` in `internal/protocol/steward/ledger`. `TestNoCohortIsLeftWaitingWhileThereArePeersToSeat` looks for more such cases at random. It fails for about one seed in sixty without the fix, and it found [stewards-121](stewards-121.md).
