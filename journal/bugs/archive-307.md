# archive-307: `restore` misjudged whether a file was right already

Status: fixed.

**Found by.** Independent tests of folders and of use in the field, on the real programs. Listed as `field/4` and `folders/9`.

**How it showed.** On exFAT or NTFS every run fetched every file again. On other disks a wrong fraction of a second stayed, against P37.

**Cause.** It compared permissions exactly and times to the second, whatever the disk could keep.

**Fix.** If a file's attributes differ from the stored ones, they are compared with those that an empty draft gets on that disk.

**Cost.** One draft for each such file.

**Test.** `TestADiskThatKeepsNoPermissionsGetsEveryFileOnce` and `TestARestoreMendsAFractionOfASecond` in `archive`.
