# store-115: With no free inodes, a restart cancelled a leave

Status: fixed. It is what [store-112](store-112.md) had left.

**Found by.** An attack on that fix, on the real programs.

**How it showed.** A member with no free inodes was told to leave, and was restarted. It kept its seat, though `leave` had said that it would carry on.

**Cause.** The note of a leave was a new file.

**Fix.** A peer makes a second empty file when it starts, and writes the note in that.

**Cost.** One more empty file in a peer's home. A peer that starts with no free inodes, and has no such file yet, still cannot note a leave, and logs that.

**Test.** `TestNotingALeaveTakesNoNewFile` in `internal/storage/home`, which needs the new code.
