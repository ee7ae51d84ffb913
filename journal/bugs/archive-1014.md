# archive-1014: On exFAT, `add` takes a folder whose files were moved out for an unmounted disk

Status: open.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** After `mv card/inbox/* card/sorted`, `add card` exited with 2.

**Cause.** The guess by a folder's age trusts its change time, which exFAT's FUSE driver leaves alone when a file is moved out.

**Fix.** One was built in `f048f004`, and taken out before any release. On a FUSE disk, it skipped the guess if the [record of mounts](../mounts.md) did not name the folder. An independent test then had an absent disk's files saved as deleted, behind a bind mount and behind another card, which is worse than a refusal.

**Cost.** None.

**Test.** `TestAFolderOfAnExFATDiskMayBeEmptiedByMoves` in `archive` is marked.
