# archive-6112: `delete FOLDER/PATH` said deleted, and the file stayed public

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** So did `delete FOLDER/` and `delete s3/BUCKET`.

**Cause.** `delete` wrote a tombstone for any name.

**Fix.** `delete` and `erase` refuse a name that has no block and lies in a folder, or is a bucket, and say what to do.

**Cost.** One more read for a name with a slash.

**Tests.** `taking-down.txtar` in `cmd/lanternpost`.
