# archive-6212: `restore` lost an edit that came between its last look and its rename

Status: fixed.

**Found by.** Reading the code.

**How it showed.** A test that writes in that moment lost the edit.

**Cause.** A rename replaces whatever has the name.

**Fix.** The file is exchanged with its draft, and is put back if anybody has written to it or waits to. A new file's rename replaces nothing. See [the options, and what is left](../restoring.md#an-edit-during-the-restore).

**Cost.** A file that a program has open for writing is named and not replaced. Where a disk cannot exchange names, one is absent for a moment.

**Test.** `TestAnEditInTheLastMomentIsKept` and `TestAFileThatIsOpenForWritingIsNotReplaced` in `archive`.
