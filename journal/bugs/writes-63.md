# writes-63: Two liars can keep a write from a member that has just moved far away

Status: open. The one small fix that was tried would give liars more than it takes from them.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. An honest member that the client had reached nearby moved, within its term, to an address over 700 ms away. Two liars gave its old address and refused to vote. At a third of the distances tried, the write ran out of time. It also did at two of 24 shorter distances, 100 and 225 ms. Nothing is lost and no answer is wrong.

**Cause.** A search waits for the member only as long as its old round trip suggests. Its late answer then counts only if it happens to come during another search, because [writes-14](writes-14.md) does not replace an address at which the member has once answered.

**Fix.** None yet. To take every late answer passes the test. But liars could then save up late answers of their own, and end a round with each, as in [writes-60](writes-60.md). They could also replace an honest member's good address with one at which they relay to it for a moment. A fix would have to take such an answer only once in a call, and only after the old address has failed. To wait the whole half second in each such search left one failure in 57 distances, but any two liars could then add that to each attempt, as in [writes-70](writes-70.md).

**Cost.** None.

**Test.** `TestAWriteFindsAMemberThatHasMovedFarAway` in `internal/protocol/quorum`.

**Meanwhile.** If two members of a cohort lie just when a third has moved to a very distant address, a write can end with an unknown outcome (exit code 6); read the block, and write it again.
