# stewards-357: A folder in the place of `marks` could pass for the file

Status: fixed.

**Found by.** `TestAStewardThatCannotSaveMarksGrantsNoLease`, which failed once on a busy machine.

**How it showed.** The test put a folder in the file's place, and the steward went on granting leases.

**Cause.** The steward knew its file by the inode number alone, and the file system may give a removed file's number to the next thing that is made.

**Fix.** It must also be a regular file.

**Cost.** None.

**Test.** `TestASaveOfMarksNoticesAFolderInTheFilesPlace` in `internal/steward`.
