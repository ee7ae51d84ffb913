# archive-1014: On exFAT, `add` takes a folder whose files were moved out for an unmounted disk

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** After `mv card/inbox/* card/sorted`, `add card` exited with 2.

**Cause.** The guess by a folder's age trusts its change time, which exFAT's FUSE driver leaves alone when a file is moved out.

**Fix.** The guess by age is gone. `add` [finds moved files by their bytes](../mounts.md).

**Cost.** It reads the files that may have moved.

**Test.** `TestAFolderThatHasLostFilesAndKeepsNoneIsRefused` in `archive`.
