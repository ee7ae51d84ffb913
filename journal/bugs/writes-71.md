# writes-71: Two liars can spend a write's wait for a term on searches

Status: open. The one small fix that was tried might cost writes in cohorts where nobody lies.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test, as a sibling of [writes-61](writes-61.md), though it is older. A term opened after six of a write's ten seconds. The write was then in a search that lasted over three seconds, and it ran out of time. Nothing is lost and no answer is wrong.

**Cause.** A write that waits for a term searches at every eighth turn. That search waits for a member that is said to be in two places for as long as that member's past answers suggest, and asks nobody about the term meanwhile. One liar had answered a read slowly, and the other said that it was elsewhere.

**Fix.** None yet. To limit that wait to half a second passes the test. But this is also the search that finds a distant honest member which has moved while two others are down, and with the limit it could miss that member, as in [writes-63](writes-63.md). A fix would go on asking about the term during the search.

**Cost.** None.

**Test.** `TestLiarsCannotSpendTheWaitForATermOnSearches` in `internal/protocol/quorum`.

**Meanwhile.** If two members of a cohort lie while it takes several seconds over a handover, a write can be refused or end with an unknown outcome (exit code 6); read the block, and write it again.
