# store-944: A failed sync whose records cannot be read back keeps synced revisions from being served

Status: open.

**Found by.** It is what the fix of [store-942](store-942.md) has left.

**How it showed.** In a test of the store, on a disk that drops from its cache what it has failed to sync. A revision whose stamp was among those records is not served until a restart, as in store-942. A handover can fail on such a revision, or on a vote that compaction had just moved.

**Cause.** The log reads the records back only once the sync has failed. The index no longer knows what they had replaced.

**Fix.** None has been built. The log would have to keep a copy of every record until it is synced, or the index would have to be able to go back.

**Cost.** None.

**Test.** `TestASyncedRevisionIsServedThoughAFailedSyncHasDroppedItsStampFromTheCache` in `internal/storage/store` is marked.
