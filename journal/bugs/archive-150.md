# archive-150: A folder whose name the disk refuses stops a restore

Status: open. It is what [archive-133](archive-133.md) has left. No fix has been tried.

**How it showed.** In a test. A stored folder had two folders in it, and the first had a name that was too long for the disk. The restore ended with an error that named it, and did not make the second. Another run ends at the same place.

**Cause.** A restore can leave out a file or a link, but not a folder, since what is in that would have nowhere to go.

**Fix.** None yet. A fix would name the folder, and pass over all that is below it.

**Cost.** None.

**Test.** `TestAFolderWhoseNameTheDiskRefusesDoesNotStopARestore` in `archive`.

**Meanwhile.** If a restore stops at a folder whose name the disk cannot hold, as with a colon on exFAT, restore to another disk, or restore the other paths with `--path`; nothing is lost.
