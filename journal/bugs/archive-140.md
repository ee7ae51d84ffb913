# archive-140: On FAT32, a file named like another's short alias could replace it

Status: fixed. It is what [archive-131](archive-131.md) had left.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test that stands in for such a disk, a folder had `Long name.txt` and `LONGNA~1.TXT`. The restore put the second in the place of the first one's alias, and reported nothing.

**Cause.** FAT32 finds a long name under a short alias too. Which alias it gives depends on what else is in the folder, so comparing the stored paths cannot foresee it.

**Fix.** Before a name of that shape is taken, the disk is asked. If it ignores case, and finds something under that name which it does not list, the entry is left out and named, and the exit code is 1. A folder of such a name stops the restore.

**Cost.** A restore renames one file at a time. On a disk that ignores case, it lists the folder once for each such name that it replaces.

**Test.** `TestANameThatIsAnothersShortAliasDoesNotReplaceIt` in `archive`. We had no real driver that finds files by their aliases. On a real exFAT disk, which has none, both files are restored.
