# archive-6906: An import that is interrupted can leave a pruned or deleted revision shown

Status: open.

**Found by.** Reading the code, during the fix of [archive-6900](archive-6900.md).

**How it showed.** An import that is interrupted or runs into the quota between a hidden revision and its order leaves that revision readable until the next run. The same goes for a deleted version of an S3 object whose removal cannot be had.

**Cause.** An import appends in order, and a block's newest revision cannot be hidden. It sees the orders in proofs, and not the removals in an object's content.

**Fix.** None yet; see [the options](../export.md#an-import-looks-ahead). Unless it is killed, the import names each block that it leaves before a prune or a delete.

**Cost.** None.

**Test.** `TestAnInterruptedImportLeavesNothingShownThatWasDeleted` in `client`, which is marked as expected to fail, and `TestAnInterruptedImportSaysWhatItLeavesShown`.
