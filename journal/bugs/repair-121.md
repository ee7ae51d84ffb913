# repair-121: One old loss made a member report many revisions that were only held up

Status: fixed.

**Found by.** A test of the fix of [repair-100](repair-100.md). Who made that test was not recorded.

**How it showed.** In a test of the fix of [repair-100](repair-100.md), which brought it. One revision had been lost for two days. Then 4,500 proofs came whose bytes six members claimed and were too busy to send. Within ten minutes the member had filled its book with losses.

**Cause.** When more revisions are stuck than can be timed one by one, they count as missed since anything in their seat was first stuck. The day for which members may vouch for them was counted from then too, so it was over before it began.

**Fix.** For such revisions the day counts from when so many became stuck.

**Cost.** None. A seat with that many stuck for a day could still report further ones early, and [repair-132](repair-132.md) has replaced this fix.

**Test.** `TestAnOldLossDoesNotUseUpTheDayForWhichManyOthersAreVouchedFor` in `internal/protocol/peer/repair`.
