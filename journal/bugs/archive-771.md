# archive-771: `add` could report a conflict after it had taken effect

Status: fixed.

**Found by.** Reading the code.

**How it showed.** Only in a test. An attempt ended with an unknown outcome, the next followed that revision, and a rival built on it first. The error was a conflict, against P16.

**Cause.** The rival's condition was compared with that of the last attempt.

**Fix.** It is compared with that of the first attempt that may have taken effect.

**Cost.** None.

**Test.** `TestAnAddThatARivalHasBuiltOnReportsNoConflict` in `archive`.
