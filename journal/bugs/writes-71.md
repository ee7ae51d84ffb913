# writes-71: Two liars can spend a write's wait for a term on searches

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test, as a sibling of [writes-61](writes-61.md), though it is older. A term opened after six of a write's ten seconds. The write was then in a search that lasted over three seconds, and it ran out of time. Nothing is lost and no answer is wrong.

**Cause.** A write that waits for a term searches at every eighth turn. That search waits for a member that is said to be in two places for as long as that member's past answers suggest, and asks nobody about the term meanwhile. One liar had answered a read slowly, and the other said that it was elsewhere.

**Fix.** That search waits at most half a second for a member that is said to be in two places. A distant member that has moved is found by its late answer, since [writes-63](writes-63.md).

**Cost.** None.

**Test.** `TestLiarsCannotSpendTheWaitForATermOnSearches` in `internal/protocol/client/quorum`.
