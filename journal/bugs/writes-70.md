# writes-70: Two liars could still double a slow write's time with searches

Status: fixed.

**Found by.** A test of the fix of [writes-61](writes-61.md). Who made that test was not recorded.

**How it showed.** In a test of [writes-61](writes-61.md). Two near liars refused to vote, and two honest members took two seconds over their votes. The write ran out of time, though it had been saved before [reads-40](reads-40.md) added its searches.

**Cause.** The limit on a search's wait for a disputed member grew with the patience of the write's rounds. So the write climbed that ladder twice, once in its rounds and once in the searches between them.

**Fix.** The limit stays at half a second. In 171 cases of an honest member that had moved, the outcomes were the same as before.

**Cost.** None for this fix, but some of the cost of reads-40 remains. Two liars can add half a second to each failed attempt, and added 3 s in all in the worst case that was tried. So a write that needs over seven of its ten seconds anyway can now end with an unknown outcome.

**Test.** `TestAWritesSearchesDoNotGrowWithItsPatience` in `internal/protocol/client/quorum`.
