# archive-1014: On exFAT, `add` took a folder whose files were moved out for an unmounted disk

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** After `mv card/inbox/* card/sorted`, `add card` exited with 2.

**Cause.** The guess by a folder's age trusts its change time, which exFAT's FUSE driver leaves alone when a file is moved out.

**Fix.** On a FUSE disk, the guess is skipped if the last revision has a [record of mounts](../mounts.md) that does not name the folder. Other disks keep it, since it also catches a bare bind mount with empty subfolders.

**Cost.** The record is read before that refusal. A tree with no record [is still refused](archive-1015.md).

**Test.** `TestAFolderOfAnExFATDiskMayBeEmptiedByMoves` in `archive`.
