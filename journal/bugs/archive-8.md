# archive-8: Adding one folder erased the gap on the list of folders

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** After the list was lost and written off, one `add` made `ls` omit saved folders with no warning.

**Cause.** Any write ends a block's gap, and `add` wrote the list without regard to it.

**Fix.** A writer who meets a gap leaves a line in the list that says so, and `add`, `ls` and the gateway report it. It stays until the owner runs `add --mend-list`.

**Cost.** The list has a new layout. An older program sees only its first volume, and drops the mark of a gap if it writes there. `add` has one more flag.

**Test.** `TestAddingAFolderDoesNotEraseTheGapInTheListOfFolders` in `archive`, and `TestAGapInTheListOfFoldersStaysUntilItsOwnerEndsIt` in `e2e/outside`.
