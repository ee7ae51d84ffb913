# archive-6200: `import --replace` of an older backup erased what a `move` had brought

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** The backup's prune was given in force over the newer revisions, and `gc` erased them.

**Cause.** A revision counted as the import's own if four bytes of its id matched, which depend only on the block, or if it had the mark of a void order.

**Fix.** The whole mark must name a revision of the history or the journal. All else is somebody else's, so orders above it are void or left out. A marked fence or partial cancel is no longer taken for a copy. See [the options](../export.md#which-revisions-are-an-imports-own).

**Cost.** Without a journal, the copies of what the old network has since erased count as somebody else's.

**Test.** `TestAnOlderBackupGivesNoOrderOverWhatAnotherImportBrought` and `TestAnImportGoesOnAboveAMarkedFence` in `client`.
