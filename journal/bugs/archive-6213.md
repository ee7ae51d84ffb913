# archive-6213: Root's `lost+found` stopped every delete in a mirror

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A withdrawn file stayed for good, also with `--overwrite`.

**Cause.** A folder that could not be listed counted as a file that could not be restored. So did a home's own file.

**Fix.** What a sync cannot delete or read is named, and holds up nothing else. The exit code stays 1, since the target does not match.

**Cost.** None.

**Test.** `TestWhatASyncCannotReadStopsNoOtherDelete` in `archive`.
