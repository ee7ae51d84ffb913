# archive-6114: `accept FILE` called a whole grant incomplete

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** It exited with 2, and sent the writer back for another copy.

**Cause.** The argument was never looked at as a file, as an invitation is.

**Fix.** It is now.

**Cost.** None.

**Tests.** `taking-down.txtar` in `cmd/lanternpost`.
