# archive-765: `restore` replaced the files of a home whose key was not in sight

Status: fixed.

**Found by.** It was admitted with [archive-640](archive-640.md).

**How it showed.** A restore replaced `floors` in a home that had lost its key, and a file of a store on another disk that was named by its own path.

**Cause.** A home was known only by its key. A stored backup of a home has no key either, so its other files could not simply make a home: a restore of that backup could then not be resumed or repeated.

**Fix.** A home is also known by the traces of its key, beside `has-floors` or a genesis, and a store by the segments of its log. Their own names are left out, unless no daemon runs there and the stored folder has each of those traces in that place. A segment's name is random, so one store's backup never passes for another's.

**Cost.** A backup does not go over a copy of another of its revisions that has a trace which it lacks, such as a segment that was compacted since. It needs a new folder.
A stopped home without a key cannot be told from a copy of a backup that has all its traces, so such a backup does go over it, even another home's. So does a stopped store's own backup, if it has every segment.

**Test.** `TestARestoreLeavesAHomesFilesAloneWhereNoKeyIsInSight`, `TestAStoreTakesNoFileOfAnothersBackupButMayShareItsDisk` and `TestARestoreOfAHomesBackupCanBeResumedAndRepeated` in `archive`. The first had an empty folder for its store, and a name that no store uses. It now has a real store.
