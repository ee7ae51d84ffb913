# archive-765: `restore` can replace the files of a home whose key is not in sight

Status: open.

**Found by.** It was admitted with [archive-640](archive-640.md).

**How it showed.** A restore replaced `floors` in a home that had lost its key, and a file of a store on another disk that was named by its own path.

**Cause.** A home is known by its key.

**Fix.** A stored backup of a home has no key either. If its other files made a home, a restore of that backup could not be resumed or repeated.

One was built in `20f0755c`, and taken out before any release. It knew a home or a store by its other files, unless the folder that was being restored had those too. An independent test found that it refused ordinary folders with a genesis file and `grants`, that it stopped a resumed restore which lacked one page of its index, and that it refused repeated restores of some backups. One home's backup still went over another's keyless home, since the two look alike.

**Cost.** None.

**Test.** `TestARestoreLeavesAHomesFilesAloneWhereNoKeyIsInSight` in `archive`.
