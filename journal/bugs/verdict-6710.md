# verdict-6710: `where` passed an unanchored revision

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** `get` exited with 9 as unanchored, and `where` showed no mark or warning for that revision.

**Cause.** Its answer carried only two of the marks.

**Fix.** It gives what the members show to a read's tally, and takes the marks from there. Its exit code stays 0.

**Cost.** None.

**Test.** `TestWhereHasTheMarksOfARead` in `internal/protocol/client/survey`.
