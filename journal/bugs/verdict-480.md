# verdict-480: A liar can add to a finding's count, and have its own findings listed before true ones

Status: open. Listed as `outside-80`.

**Found by.** It is what [outside-80](outside-80.md) and [verdict-94](verdict-94.md) had left.

**How it showed.** An omission that was seen five times is counted a million times. That goes against P79. The verdict does not depend on it, and the test shows only the count.

**Cause.** A count is the sum of what each reporter says.

**Fix.** None has been tried. Each reporter's count could be shown by itself.

**Cost.** None.

**Test.** `TestALiarCannotAddToTheCountOfAFinding` in `internal/protocol/survey`.
