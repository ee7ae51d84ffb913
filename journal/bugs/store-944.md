# store-944: A failed sync whose records cannot be read back keeps synced revisions from being served

Status: fixed.

**Found by.** It is what the fix of [store-942](store-942.md) has left.

**How it showed.** In a test of the store, on a disk that drops from its cache what it has failed to sync. A revision whose stamp was among those records is not served until a restart, as in store-942. A handover can fail on such a revision, or on a vote that compaction had just moved.

**Cause.** The log reads the records back only once the sync has failed. The index no longer knows what they had replaced.

**Fix.** The store stops, and its peer [starts anew](../starting-anew.md) on what was durable.

**Cost.** One term.

**Test.** `TestASyncedRevisionIsServedThoughAFailedSyncHasDroppedItsStampFromTheCache` in `internal/storage/store`.
