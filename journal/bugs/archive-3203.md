# archive-3203: An empty marker hides that a disk is not mounted

Status: fixed.

**Found by.** Trying stray files at a mount point that have the names of files on the disk.

**How it showed.** A disk without subfolders and its bare mount point each had an empty `.keep`. `add` exited with 0, and the disk's files were missing from the revision. Pipes in the files' places passed too.

**Cause.** A file with another time counted as kept if its bytes were the same, which those of all empty files are.

**Fix.** An empty file counts only with its own time, and what cannot be stored counts as gone. A stray file with the same name and the same bytes, or such a link, was left to [archive-6705](archive-6705.md).

**Test.** `TestAnEmptyMarkerDoesNotStandForADisk` in `archive`.
