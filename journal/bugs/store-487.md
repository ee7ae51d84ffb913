# store-487: After one failed sync a peer only reads, and `leave` waits, until it is restarted

Status: open. Listed as `K30`.

**Found by.** It was admitted before, and had no test.

**How it showed.** The store refuses every write, though its disk is well again. That goes against P58.

**Cause.** It is meant to: after a failed sync, the store does not know what is on the disk.

**Fix.** None has been tried. The store could open itself again, as a restart does. `TestFailedSyncIsNeverRetriedAsSuccess` expects the present behaviour, and would change too.

**Cost.** None.

**Test.** `TestAStoreWritesAgainOnceItsDiskSyncsAgain` in `internal/storage/store`.
