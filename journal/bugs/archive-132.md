# archive-132: Two names that differ only in case stopped a restore into a read-only target

Status: fixed. The fix of [archive-121](archive-121.md) had brought it.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A target was read-only, with `README` and `readme` already right in it, and lacked a file in a folder below. The restore failed with "permission denied", where before it had put that file back.

**Cause.** It could not make the draft with which it asks whether the disk ignores case.

**Fix.** It goes on, since nothing can be replaced where no draft can be made.

**Cost.** None.

**Test.** `TestNamesThatDifferOnlyInCaseDoNotStopARestoreThatNeedNotWriteThem` in `archive`.
