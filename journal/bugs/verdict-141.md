# verdict-141: `where` called a file lost if its only holder missed the first query of the search

Status: fixed. [verdict-120](verdict-120.md) took it for part of a limit of the design.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. One member did not answer the first query of a search, about a block that others held. An hour later in the same search it was back, and the only holder. It was not asked, and the loss was not marked as unknown.

**Cause.** A search remembered a member that did not answer its first query, and never asked it again. So it took a short absence for one that lasted throughout.

**Fix.** For a block that nobody else holds, a silent member is asked again if its last silence was at least a minute ago. If it is still silent, the answer is as before.

**Cost.** While a search meets lost blocks, each dead member costs it one more wait of 3 s in each minute. The same holds for the unused names of a chunk that most members lack. With dead members in more than about twenty cohorts these waits fill the minute, so most such queries wait: in simulated time, 1,000 of them in a row took 40 minutes instead of 6 over 100 cohorts with two dead members each. A holder that has been back for less than a minute may still be missed.

**Test.** `TestAMemberThatMissedItsFirstQueryIsAskedForWhatNobodyElseHolds` in `internal/protocol/client/survey`.
