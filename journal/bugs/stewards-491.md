# stewards-491: Founders that are restored from before a change of council, and hear from nobody, begin a second ledger, which `findings` does not show

Status: open.

**Found by.** It is what [stewards-340](stewards-340.md) and [stewards-355](stewards-355.md) had left.

**How it showed.** They go on as the old council, and admit a collection. That breaks P66 and P72. They stop when they hear of the later council, and say so only in their logs, `status` and `stewards`. The test does not look at `findings`.

**Cause.** They wait only two heartbeats for somebody who knows better.

**Fix.** None has been tried. To wait for a peer would stop a network whose peers are all off.

**Cost.** None.

**Test.** `TestRestoredFoundersThatHearFromNobodyBeginNoSecondHistory` in `internal/steward`.
