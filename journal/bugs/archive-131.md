# archive-131: `restore` did not notice names that a disk takes for one on other grounds than capitals

Status: fixed. It is what [archive-121](archive-121.md) had left.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test that stands in for such a disk, a folder had `Émile` with its accent written in both ways, `Strasse` beside `Straße`, or `notes` beside `notes.`. The restore reported nothing. ext4 with `casefold` merges the first two pairs, and Linux's drivers for FAT and exFAT the third, so one file would have replaced the other.

**Cause.** Paths were compared only in capitals, and the disk was asked only about those.

**Fix.** Final dots and spaces are dropped too. At the first path that is not ASCII, the disk is asked whether it ignores how accents are written. If it does, paths are compared with accents decomposed and case folded.

**Cost.** A disk that ignores case is taken to drop final dots, and one that normalises accents to ignore case, so a file can be left out and named that it would have kept apart; `--path` restores it. The short aliases that FAT32 makes, such as `LONGNA~1`, are [archive-140](archive-140.md).

**Test.** `TestNamesThatSomeDiskTakesForOneDoNotReplaceEachOther` in `archive`. We had no real disk that merges accents.
