# archive-141: A draft that somebody removed was blamed on the disk

Status: fixed. The fix of [archive-133](archive-133.md) had brought it.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** When a file's draft was removed during a restore to an ordinary disk, the error said that the disk cannot hold such a name, and to use another.

**Cause.** exFAT under FUSE refuses a name by saying that there is no such file, and so every such error of a rename was taken for a refusal.

**Fix.** It is a refusal only if the draft is still there.

**Cost.** None.

**Test.** `TestADraftThatSomebodyRemovesIsNotBlamedOnTheDisk` in `archive`.
