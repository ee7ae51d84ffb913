# archive-57: A small hostile folder could make `restore` hold gigabytes of paths

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A few kilobytes of listings in the first format, with 2,000 paths of 20 KB, made a restore hold 42 MiB. That grew with the number and length of the paths, which can be 128 KB.

**Cause.** A restore kept the whole path of each folder, and an error with the whole path of each file that it had missed. A walk in the present format kept the paths of the folders still to come.

**Fix.** A folder is kept as its name and its parent, and a set of paths as their hashes. The errors that are kept come to at most 4 MiB, and the rest are counted.

**Cost.** A restore that misses more than some 20,000 files does not name them all.

**Test.** `TestRestoreDoesNotHoldEveryPathOfAFolder` in `archive`.
