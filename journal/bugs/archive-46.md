# archive-46: `prune` and its preview said nothing of a gap

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** `prune --dry-run` listed what would go with no warning, though lost terms may have held more revisions, which the order would drop too if they came back.

**Cause.** It warned only of a list that is unconfirmed.

**Fix.** It gives the warning that `log` gives.

**Cost.** None.

**Test.** `TestEveryAnswerAboutAFolderWithAGapSaysSoInItsJSON` in `e2e/outside`.
