# writes-464: An unfinished write that is larger than what the quota has left blocks conditional writes to its block, until a plain `put`

Status: open. Listed as `commit/4`.

**Found by.** An independent test of writes and slow lines, on the real programs.

**How it showed.** Three bytes were refused as over the quota, while 500 kB were saved under another name. That breaks P20.

**Cause.** `finish` proposes the pending change again, which is charged again. It may overdraw only for a tombstone or a prune.

**Fix.** None has been tried. Copies of one write could be charged once.

**Cost.** None.

**Test.** `TestAnUnfinishedWriteDoesNotBlockOneThatFitsTheQuota` in `internal/protocol/quorum`.
