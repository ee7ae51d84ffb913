# reads-401: A read that runs out of time says that nobody serves the bytes

Status: fixed.

**Found by.** The work on [many reads at once](../many-reads.md). Listed as the first half of `K16`.

**How it showed.** A read whose pieces were on their way gave the message of a real loss, or said that no member was in the open term.

**Cause.** The message went by the tally alone, which does not know what has been asked.

**Fix.** If the call has ended while a fetch is waiting, the message says so.

**Cost.** A member that takes a request and never answers gives this message too.

**Test.** `TestAReadThatRunsOutOfTimeInAFetchDoesNotSayThatNobodyServesTheBytes` in `internal/protocol/client/quorum`.
