# verdict-21: `where` passed on bytes that it had not checked

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** With `WhereOptions.NoBytes`, a member that sent bytes all the same had them returned as `Whereabouts.Data`.

**Cause.** Such a search takes members at their word, and kept whatever the last one sent.

**Fix.** It returns no bytes unless it has asked for them, and checked them.

**Cost.** None.

**Test.** `TestWherePassesOnNoBytesThatItHasNotChecked` in `internal/protocol/client/survey`.
