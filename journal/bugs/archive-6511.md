# archive-6511: A second export forgot a loss that the first had reported

Status: fixed.

**Found by.** A test of the fix of [archive-6903](archive-6903.md), on real processes.

**How it showed.** The network was restored from a backup, and the export's only copy of a revision rotted. `export` exited with 4, and then with 0, saying that the revision was never saved.

**Cause.** Whether the folder had had the revision was worked out anew from files that the first run had set aside.

**Fix.** Damaged bytes count as having been had, and a loss in the index says whether it is owed.

**Cost.** `73da3cd6` takes an index that has such a loss for damaged.

**Test.** `TestNoLaterExportForgetsALossOfWhatOnlyTheFolderHad` in `internal/app/export`.
