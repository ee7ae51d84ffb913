# archive-121: On a disk that ignores case, `restore` put one file over another and exited with 0

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A folder had `IMG.JPG` and `img.jpg`, and `Maps/f` and `maps/f`. Restored to an exFAT disk, it left three files of five, one of them with the bytes of its twin, and said that it had restored five.

**Cause.** Each file replaces whatever the disk finds under its name, also one that the same restore has just written.

**Fix.** When a path comes a second time in another case, `restore` tries with an empty draft whether the disk tells cases apart. If it does not, the later file is left out and named, and the exit code is 1. A folder that would replace a file or link stops the restore, and two folders share one. A file that is left out no longer makes the others of its pack fail.

**Cost.** A restore holds some 25 bytes more for each file. It left [archive-131](archive-131.md), and brought [archive-132](archive-132.md).

**Test.** `TestNamesThatDifferOnlyInCaseDoNotReplaceEachOther` in `archive`. It stands in for the disk, and the first case was run again on a real exFAT disk.
