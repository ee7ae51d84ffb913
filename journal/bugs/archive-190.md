# archive-190: The folder of a dry run panicked when it was asked for a path that it lacks

Status: fixed.

**Found by.** It was a lead from the work on other fixes, and a test confirmed it.

**How it showed.** In the Go API, `Lookup` of an absent path on the result of `Add` with `DryRun` panicked. So would `Restore` at a missing chunk, and `WriteReceipt`.

**Cause.** Such a folder has no block, and these read it.

**Fix.** `Lookup` says that the path is absent, `Restore` stops at a chunk that was never uploaded, and `WriteReceipt` refuses with `ErrBadInput`.

**Cost.** None.

**Test.** `TestTheFolderOfADryRunAnswersWithoutABlock` in `archive`.
