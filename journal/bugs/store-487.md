# store-487: After one failed sync a peer only reads, and `leave` waits, until it is restarted

Status: open. Listed as `K30`.

**Found by.** It was admitted before, and had no test.

**How it showed.** The store refuses every write, though its disk is well again. That goes against P58.

**Cause.** It is meant to: after a failed sync, the store does not know what is on the disk.

**Fix.** One was built in `804299df`, and taken out. The log read back and checked the records that were in doubt, kept them in memory, and wrote and synced them anew once a minute, after which the store went on. It passed its tests.
But N61 promises that a store takes no write after a failed sync until it is restarted, and that fix had to weaken the promise. It also did nothing for a disk that has become read-only.

To open the store again, as a restart does, is unsafe. That drops the doubtful records while their callers live on, so one that had written before the failure and synced after the reopening would be told that its vote was durable.

What is needed is a `leave` that ends with no write. That has not been tried. A release would have to remember in memory which copies the new members have vouched for, and the leave would go by that. The copies would stay on the disk, so the peer must also stop vouching for them, or two generations could each release to the other.

**Cost.** None.

**Test.** `TestAStoreWritesAgainOnceItsDiskSyncsAgain` in `internal/storage/store`. It asks for what N61 forbids, so a fix must replace it with a test of `leave`.
