# store-112: With no free inodes, a leave that had succeeded was reported as failed

Status: fixed.

**Found by.** The work on store-111.

**How it showed.** The peer handed everything over and stopped, and `leave` said that it had not handed its data over.

**Cause.** The peer tells the command by making the file `left`, for which there was no inode.

**Fix.** A peer makes an empty file named `spare` when it starts, and renames that.

**Cost.** A peer's home has one more empty file. A peer that had no inode even when it started still reports a failure, which errs on the safe side.

**Test.** `TestALeaveIsNotedWithoutANewFile` in `internal/storage/home`.
