# verdict-161: A large loss pushed out another cohort's acknowledged one, and no vote could clear the verdict

Status: fixed. It came with the fix of [verdict-160](verdict-160.md).

**Found by.** An attack on that fix, on the real programs.

**How it showed.** The stewards had acknowledged one loss. Then 1,104 revisions were lost in another cohort, and they acknowledged those. The verdict stayed `damaged` over the first, and `acknowledge` said that no loss was waiting.

**Cause.** An acknowledged loss of any cohort made way before an open one. Its members still reported it, and did not file it again.

**Fix.** Only a loss that has ended makes way for another cohort's. The finding that stands for the unnamed losses now also keeps its own words beside the peers'.

**Cost.** None.

**Test.** `TestAnAcknowledgedLossDoesNotMakeWayForThoseOfAnotherCohort` in `internal/protocol/steward/ledger`.
