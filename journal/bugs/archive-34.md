# archive-34: `DELETE` with `?revision=R` deleted the whole block

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** A request that named an old revision put a tombstone over the newest.

**Cause.** A write did not look at the query.

**Fix.** A `PUT` or `DELETE` that names a revision or the log is rejected with 400.

**Cost.** None.

**Test.** `testGatewayFolders` in `cmd/lanternpost`.
