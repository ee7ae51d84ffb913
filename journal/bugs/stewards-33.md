# stewards-33: The ledger stood for a minute when a council of one grew

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A second steward was let in, and fetched the ledger only twenty timeouts later, which is a minute with the public timings. No block could be agreed without it meanwhile.

**Cause.** A steward starts once it has heard a quorum less itself. A newcomer counted itself too, so with a council of one it started at once, before anyone would give it a checkpoint.

**Fix.** One that is not in the council does not start before somebody has answered it.

**Cost.** None.

**Test.** `TestANewcomerToACouncilOfOneWaitsToBeLetIn` in `internal/steward/comet`. `TestACouncilGrowsFromOneStewardAndShrinksToThree` in `internal/steward` showed it.
