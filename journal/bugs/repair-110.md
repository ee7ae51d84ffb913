# repair-110: A slow liar could set the pace of inheriting rivals

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test of the fixes for [repair-91](repair-91.md) and [repair-93](repair-93.md). A writer with a grant had left a rival at the top of 50 blocks, and an heir waited for a slow liar 51 times. With enough such blocks, former members might have dropped their proposals before the pass ended.

**Cause.** The fix for repair-91 asked all members about each rival by itself, and waited for them all.

**Fix.** One question covers the next 512 proposals of the queue, as when their holders are sought.

**Cost.** The question is longer, and is asked less often.

**Test.** `TestASlowLiarCannotHoldUpInheritingOfRivals` in `internal/protocol/peer/repair`.
