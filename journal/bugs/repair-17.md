# repair-17: With the stewards down, a lone holder that had slept through a change of its cohort never brought its copy back

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** No member had the copy after ten graces, and the holder reported an honest former neighbour for an omission.

**Cause.** A peer gave up a seat only on the stewards' word, so the copy was never a stray, and reconciling only pulls.

**Fix.** For a seat that has been closed for a period of reconciling, a peer looks for the cohort as a reader would, and learns any newer charter that verifies. It does the same before it accuses a neighbour in such a seat.

**Cost.** While the stewards are down, each peer makes one search for each seat every ten minutes.

**Test.** `TestALoneHolderBringsItsCopyBackWhileTheStewardsAreDown` in `e2e`, and `TestAHolderThatHasSleptThroughItsTermFindsOutWithoutTheStewards` in `internal/protocol/peer/repair`.
