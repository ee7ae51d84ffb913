# store-17: One bad sector in the index could stop its files from ever being merged

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test: one file of the index could not be read, and no lookup needed it. Every merge failed in silence, and each save added a file for good. Such an index grows, and gets slower, without end.

**Cause.** A merge that failed for an input/output error was always tried again, and only a failed lookup led to a rebuild.

**Fix.** Three such failures in a row that name one file count as damage, and the index is rebuilt.

**Cost.** A fault that passes may cost a rebuild, if it lasts a minute and the disk takes writes meanwhile.

**Test.** `TestAFileThatPebbleCanNeverReadIsTakenForDamage` in `internal/storage/store/disk`.
