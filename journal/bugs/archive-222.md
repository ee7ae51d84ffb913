# archive-222: `restore` tried to make a folder whose name exFAT reads as empty, if it only led to an entry

Status: fixed. It is what [archive-204](archive-204.md) had left.

**Found by.** It was found by reading that fix. The real programs and a real exFAT disk then showed it.

**How it showed.** `restore --path` of a file in such a folder failed with an I/O error that did not say why. That driver refused to make the folder, and the disk came to no harm. Where the folder's own entry is in a lost part of the index, the code takes the same way, and such an error stops all the rest of the restore.

**Cause.** Only entries that were restored for themselves had their names checked.

**Fix.** A folder that only leads to an entry has the same check, and is named and left out.

**Cost.** As for archive-204.

**Test.** `TestAFolderThatOnlyLeadsToAnEntryIsNotMadeIfItsNameReadsAsEmpty` in `archive`.
