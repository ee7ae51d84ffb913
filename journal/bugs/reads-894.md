# reads-894: A read gave up on a cohort's leavers after one search that ran out of time

Status: fixed.

**Found by.** An independent reading of the fix of [reads-460](reads-460.md), which was never released.

**How it showed.** In a test, members or leavers missed one request each, and the read was refused though the leavers had the bytes.

**Cause.** No answer within half a second counted as an answer that nobody has them.

**Fix.** Such a search is made again in the next round, up to three times in all.

**Cost.** If the leavers are silent, a read spends up to two more searches, about a second, before it falls back or is refused.

**Test.** `TestASearchForLeaversThatRanOutOfTimeIsMadeAgain` in `internal/protocol/client/quorum`.
