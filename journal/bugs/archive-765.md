# archive-765: `restore` can replace the files of a home whose key is not in sight

Status: fixed.

**Found by.** It was admitted with [archive-640](archive-640.md).

**How it showed.** A restore replaced `floors` in a home that had lost its key, and a file of a store on another disk that was named by its own path.

**Cause.** A home is known by its key.

**Fix.** `restore` [replaces only what some revision has](../restoring.md) at that path, so it need not recognise the home. An earlier fix, in `20f0755c`, knew a home by its other files, and was taken out because it refused ordinary folders and backups.

**Cost.** With `--overwrite`, such a home's files are still replaced.

**Test.** `TestARestoreLeavesAHomesFilesAloneWhereNoKeyIsInSight` in `archive`.
