# archive-765: `restore` can replace the files of a home whose key is not in sight

Status: open.

**Found by.** It was admitted with [archive-640](archive-640.md).

**How it showed.** A restore replaced `floors` in a home that had lost its key, and a file of a store on another disk that was named by its own path.

**Cause.** A home is known by its key.

**Fix.** None was tried. A stored backup of a home has no key either. If its other files made a home, a restore of that backup could not be resumed or repeated.

**Cost.** None.

**Test.** `TestARestoreLeavesAHomesFilesAloneWhereNoKeyIsInSight` in `archive`.
