# archive-68: Pruning the list of folders could erase its gap

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A volume of the list had been written across a gap, by a writer that never heard so. After the owner pruned that block, the list was fresh, though names may have been lost.

**Cause.** Since [archive-55](archive-55.md) a reader sees such a write in the newest proof. An order to prune repeats the bytes under another proof.

**Fix.** A volume whose newest revision is an order to prune has a gap if its cohort has ever lost terms.

**Cost.** In such a cohort the list has a gap after every prune of it, until `add --mend-list`.

**Test.** `TestPruningTheListDoesNotEraseItsGap` in `archive`.
