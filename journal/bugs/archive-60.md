# archive-60: The JSON of `prune` could lack its gap

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** The preview printed `[]` and exited with 0, though lost terms may have held revisions that the order would drop.

**Cause.** The fix of [archive-46](archive-46.md) only warned on standard error. An empty list has no item to carry a caveat, and the result of a prune had only the gap of its own write.

**Fix.** An empty preview that is in doubt is refused, as an empty `ls --json` is, and the result of a prune has the gap of the history that it cut.

**Cost.** `prune --dry-run --json` exits with 4 where it printed `[]` with a warning.

**Test.** `TestEveryAnswerAboutAFolderWithAGapSaysSoInItsJSON` in `e2e/outside`.
