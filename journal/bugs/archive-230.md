# archive-230: One `add` in the new network before `move` left saved folders out of an `ls` that was called fresh

Status: fixed.

**Found by.** A trial of the clients, on the real programs.

**How it showed.** The owner added a folder in the new network, and then ran `move`. That exited with 4 over the list of folders, and `ls` showed only the new folder. After the owner had put the old list, as the guide advised, `move` exited with 0 and `ls` showed only the old folders. Both lists were called fresh.

**Cause.** A move treated the parts of the list as any other block, of which one version must win. They are a set of names, to which both networks had added.

**Fix.** If a part of the list has been written in the new network, the command reads the names of the whole old list, and enters each that is missing as `add` would. If the old list has a gap, the new one is given a gap first. The part counts as moved once all that is saved.

**Cost.** The earlier revisions of such a part are not moved, though their proofs are kept. Every later run reads the old list again, and gives the new one that gap again. A program that calls `Client.Move` itself still gets the conflict, and must call `Archive.MergeList`.

**Test.** `TestAFolderThatIsAddedBeforeAMoveDoesNotHideTheOldOnes` in `e2e/outside`, and `TestOnlyTheRevisionsThatCountAreTakenFromAnOldList` and `TestAMergeThatFailsAnywhereIsFinishedByTheNextAndKeepsTheGap` in `archive`.

**Since then.** Each folder has [a label of its own](../catalogue.md), so a move merges no list. `Archive.MergeList` and its tests are gone.
