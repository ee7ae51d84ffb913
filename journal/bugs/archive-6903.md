# archive-6903: After a later export, `import` succeeded without what the network had lost

Status: fixed.

**Found by.** An independent test on real processes.

**How it showed.** A network was restored from a backup, and exported again. The import of that export wrote nothing, and exited with 0.

**Cause.** A revision that a sure cohort did not list was marked as never saved, and so was not owed. A lost proof was forgotten on the same word.

**Fix.** The network's word excuses only a revision whose bytes the folder has never had. An index that `73da3cd6` has already marked so keeps its mark.

**Cost.** An unfinished write whose bytes an export has caught stays owed.

**Test.** `TestALaterExportStillOwesWhatTheNetworkHasLost` in `internal/app/export`.
