# archive-1010: After a write-off, the 412 for `If-Match: *` or a list of tags lacked the gap

Status: fixed.

**Found by.** An independent test of the clients, on the real programs. It came with the fix of [archive-769](archive-769.md).

**How it showed.** A `PUT` was told that there is no such block, or which revision is the newest, without `Lanternpost-Gap: true`. That broke P31.

**Cause.** The gateway judges those headers by a read, and made its conflict without the marks of that read.

**Fix.** The conflict has them: a gap, a fork and a missed stamp.

**Cost.** None.

**Test.** `TestAFailedConditionHasTheMarksOfWhatItWasJudgedBy` in `gateway`.
