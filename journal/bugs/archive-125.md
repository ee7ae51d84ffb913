# archive-125: A file that was edited during an `add`, and given its old time again, was saved as a mixture

Status: fixed. It is what [archive-29](archive-29.md) had left. [archive-172](archive-172.md) has since replaced this fix.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A file of 40 MB was overwritten in place while `add` read it, and its time was put back, as programs that edit tags can do. `add` exited with 0, and had saved the start of the old bytes with the rest of the new.

**Cause.** A change was noticed only by the size and the time of modification.

**Fix.** If the time of the last change to the inode has moved, which no program can set back, the file is read again. `add` fails unless it has the hash that was stored.

**Cost.** A file whose attributes change while it is read is read twice.

**Test.** `TestAFileThatChangesUnderItsOldTimeIsNotSavedAsAMixture` in `archive`.
