# store-2: After a failed sync, what compaction had just moved was taken for damaged

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** By reading, and then in a test: a sync failed during compaction. Revisions that were whole on disk were reported lost, and the store took a new id.

**Cause.** The log cuts off what a failed sync leaves in doubt. The index pointed there, and a short file counted as damage.

**Fix.** After a failed sync, such a read is `ErrUnreadable`, and changes nothing. A restart finds the originals.

**Cost.** Those revisions were not served until the peer was restarted, until [store-942](store-942.md).

**Test.** `TestAFailedSyncDuringCompactionIsNotTakenForDamage` in `internal/storage/store`.
