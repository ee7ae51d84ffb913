# store-487: After one failed sync a peer only reads, and `leave` waits, until it is restarted

Status: fixed. Listed as `K30`.

**Found by.** It was admitted before, and had no test.

**How it showed.** The store refuses every write, though its disk is well again. That goes against P58.

**Cause.** It is meant to: after a failed sync, the store does not know what is on the disk.

**Fix.** Before the log cuts off what a failed sync has left in doubt, it reads that back, checks every record, and keeps it in memory. Once a minute, upkeep writes it anew at the same place and syncs. If that works, the store goes on, and has lost nothing.

To open the store again, as a restart does, was ruled out. That drops the doubtful records while their callers live on, so one that had written before the failure and synced after the reopening would be told that its vote was durable.

**Cost.** The doubtful records stay in memory meanwhile, which is at most one file of the log. If the system has dropped them before they can be read back, or has made the disk read-only, the peer still needs a restart. N61 now allows writes before a restart.

**Test.** `TestAStoreWritesAgainOnceItsDiskSyncsAgain`, `TestAStoreDoesNotGoOnWithoutWhatAFailedSyncHasDropped` and `TestAPowerCutWhileAStoreGetsOverAFailedSyncLosesNothing` in `internal/storage/store`. `TestFailedSyncIsNeverRetriedAsSuccess` is unchanged.
