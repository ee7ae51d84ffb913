# archive-204: On exFAT, a name that began with an overlong zero made its whole folder unreadable

Status: fixed. It is what [archive-203](archive-203.md) had left.

**Found by.** An attack on that fix, with the real programs and a real exFAT disk.

**How it showed.** `restore` exited with 0, and the folder could no longer be listed. After a new mount, even a file that had been there before gave an I/O error.

**Cause.** The driver reads such a name as empty, and writes an entry that it cannot read back.

**Fix.** On a disk that ignores case, such a file or folder is named and left out.

**Cost.** It is left out on other such disks too, though they might hold it.

**Test.** `TestANameThatIsNotUTF8DoesNotReplaceTheOneThatItDecodesTo` in `archive`.
