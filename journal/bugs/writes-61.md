# writes-61: Two liars could spend all of a write's time on searches

Status: fixed.

**Found by.** A test of the fix of [reads-40](reads-40.md). Who made that test was not recorded.

**How it showed.** In a test of [reads-40](reads-40.md), which had brought it. All five honest members answered, two of them from 500 ms away. Two near liars refused to vote, so the first few rounds did not wait for those. After each the write searched for nearly three seconds, and it ran out of time.

**Cause.** A search waits for a member that is said to be in two places, for as long as that member's past answers suggest. One liar had answered a read slowly, and the other said that it was elsewhere.

**Fix.** The searches that reads-40 added wait at most half a second for such a member. At first that limit grew with the write's patience, which was [writes-70](writes-70.md).

**Cost.** If an honest member has left an address at which it had answered, and its new one is over half a second away, those searches may miss it. The other searches are unchanged: see [writes-71](writes-71.md).

**Test.** `TestLiarsCannotSpendAWritesTimeOnSearches` in `internal/protocol/client/quorum`.
