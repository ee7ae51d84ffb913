# store-1: A sync that failed while the store opened was tried again and believed

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** By reading, and then in a test: the first sync of a start failed, and the store opened all the same. It then took for durable records that the system had dropped. Also, a process that was killed just after creating a file never synced that file's name.

**Cause.** Any failure to bring the index up to date led to a rebuild, which synced again. Linux reports a failed write once, and lets the next sync succeed. A start synced only the folder's parent.

**Fix.** A failed sync fails the start. Every start writes the records that no seal covers over themselves before it syncs, so that a failure in an earlier process cannot be passed over either. It also syncs the store's folder.

**Cost.** A start after a crash writes the unsealed end of the log again.

**Test.** `TestASyncThatFailsWhileTheStoreOpensIsNotBelievedLater` in `internal/storage/store`. No test cuts the power under a folder's names.
