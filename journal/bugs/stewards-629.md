# stewards-629: A steward whose log of consensus could not be read spun, and ignored SIGTERM

Status: fixed.

**Found by.** An independent test of the fix of [stewards-661](stewards-661.md), on the real programs. `df229703` has it too.

**How it showed.** Reads of that log gave EIO. The steward logged nothing after its start, never voted, and did not end.

**Cause.** CometBFT's search of the log takes a failed read for a damaged message, and skips it without end.

**Fix.** The steward reads the log through first, and halts with the disk's error.

**Cost.** The log is read once more at each start of consensus. A disk that fails only between the two reads still makes it spin.

**Test.** `TestALogThatCannotBeReadIsAnError` in `internal/steward/comet`.
