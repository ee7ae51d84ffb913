# writes-464: An unfinished write that is larger than what the quota has left blocks conditional writes to its block, until a plain `put`

Status: open. Listed as `commit/4`.

**Found by.** An independent test of writes and slow lines, on the real programs.

**How it showed.** Three bytes were refused as over the quota, while 500 kB were saved under another name. That breaks P20.

**Cause.** `finish` proposes the pending change again, which is charged again. It may overdraw only for a tombstone or a prune.

**Fix.** None yet. We let any conditional write that has a permit overdraw, as a prune does. The test passed, but on the real programs the finished copy was charged beside the pending one. That spent the quota, so that writes to other blocks were refused too, and the change was taken out. Copies of one write must also be charged once.

**Cost.** None.

**Test.** `TestAnUnfinishedWriteDoesNotBlockOneThatFitsTheQuota` in `internal/protocol/client/quorum`.
