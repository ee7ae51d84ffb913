# archive-92: Pruning a supplement took folders off a list that was called fresh

Status: fixed. It is what [archive-48](archive-48.md) and [archive-68](archive-68.md) had left.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Two folders were listed only in a supplement. After the owner pruned that block, `ls` showed one of them, with no warning.

**Cause.** Every revision of a supplement counts, and a reader did not look for an order to prune among them.

**Fix.** Such an order is a gap until the owner mends the list, unless it repeats the mending itself. A move gives the new list that gap too.

**Cost.** A list whose supplement was pruned has a gap after a move even if it had been mended, until `add --mend-list`.

**Test.** `TestPruningASupplementGivesTheListAGap` in `archive`, and `TestAMoveKeepsTheGapOfAPrunedSupplement` in `e2e/outside`.
