# verdict-120: `where` called a file lost on the word of two members, if the rest had never answered

Status: fixed.

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises. A scripted test then showed it.

**How it showed.** Under faults, three searches of a sound folder listed files as lost or out of reach while the honest peers had outages. In a test, two members denied a chunk, five were silent or refused from the start, and the loss was not marked as unknown, so the text would call the file lost. The same test shows that `where` never said absent unless t members had confirmed it.

**Cause.** [verdict-103](verdict-103.md) marked a loss as unknown only for a member that was busy or slow, or had fallen silent after an answer.

**Fix.** It is also unknown if more than f members have not said what they have. The JSON's `lost` and the exit code are as before.

**Cost.** If more than f members of a cohort are gone for good, the text calls a real loss there unknown until they are replaced. A file is still called lost if its only holders, at most f of them, never answer during the search. That is a limit of the design and no bug: the asker cannot tell such a member from one that is gone for good, and the list is of what is lost or out of reach. But a member that only misses its first query was treated in the same way, and that was a bug, [verdict-141](verdict-141.md).

**Test.** `TestAFewDenialsMakeABlockNeitherAbsentNorKnownToBeLost` in `internal/protocol/client/survey`.
