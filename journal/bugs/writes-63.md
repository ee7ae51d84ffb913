# writes-63: Two liars can keep a write from a member that has just moved far away

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. An honest member that the client had reached nearby moved, within its term, to an address over 700 ms away. Two liars gave its old address and refused to vote. At a third of the distances tried, the write ran out of time. It also did at two of 24 shorter distances, 100 and 225 ms. Nothing is lost and no answer is wrong.

**Cause.** A search waits for the member only as long as its old round trip suggests. Its late answer then counts only if it happens to come during another search, because [writes-14](writes-14.md) does not replace an address at which the member has once answered.

**Fix.** A late answer now moves a member that the write has failed to reach at its old address, once for each member in a write. To take every late answer also passes the test, but liars could then save up their own and end a round with each, as in [writes-60](writes-60.md).

**Cost.** Each liar can end one more round. An old address that is silent, and does not refuse, takes five seconds to fail.

**Test.** `TestAWriteFindsAMemberThatHasMovedFarAway` in `internal/protocol/client/quorum`.
