# transport-63: A reader whose caches were all dead waited for them one after another

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** `TestACohortServesTheCrowdItselfIfNobodyElseCan` failed about 3 runs in 100, with a p99 of 2.0 to 2.9 s against 2 s when all 20 caches were dead. It failed at 36f2395 and at b1b6fac too.

**Cause.** We logged every request of the slow reads. Until their calls to the caches have failed, members name some that they have not heard from, at random, so a reader may be given three dead ones for a piece. It tried all of them before any member. How long it waits for each follows from how long other pieces took, so after a few pieces from a member with a queue it waited over a second for each. Hedges from one dead cache to another also used up the budget that a hedge to a member needed.

**Fix.** Once a cache has been given up for silence before any has delivered, the members come first, and each piece that only caches have been asked for is asked of a member at once, outside the budget. The caches get their place back when one of them delivers, or when a member refuses or names another cache.

**Cost.** Such a reader may be sent each piece once more, if its other caches were only slow.

**Test.** `TestAReaderWhoseCachesAreAllDeadTurnsToTheMembersWhenTheFirstIsGivenUp` in `internal/protocol/common/gather`, and the test above in `internal/peer/hot`.
