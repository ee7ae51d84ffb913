# store-942: After a failed sync a store did not serve revisions that it had synced

Status: fixed.

**Found by.** An independent test of the core.

**How it showed.** The sync of a batch of stamps failed at all seven members, and `get` failed for all ten of their revisions until a restart. That broke P59 and P76, and `df229703` has it too.

**Cause.** The log cuts off what a failed sync leaves in doubt, but the index points there: at a stamp's record, or at the copy that compaction has just made.

**Fix.** Before it cuts the file, the log reads those records into memory. It serves from there those that stand in for durable records, if their checksums hold. To serve them all was [store-1050](store-1050.md).

To reopen the store would be unsafe, as [store-487](store-487.md) explains. The tests of that bug and of [store-2](store-2.md) now have the disk drop the records, so that they still meet reads that fail.
That has since given way to [starting anew](../starting-anew.md), and nothing is served from memory.

**Cost.** Up to one segment of memory, which is 64 MiB, until the restart. [store-944](store-944.md) is left.

**Test.** `TestASyncedRevisionIsServedThoughTheSyncOfItsStampHasFailed` and `TestWhatCompactionHasMovedIsServedAfterAFailedSync` in `internal/storage/store`.
