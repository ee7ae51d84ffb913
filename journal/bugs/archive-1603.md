# archive-1603: A file that vanished during `add` counted as bad input

Status: fixed.

**Found by.** A test on the real programs.

**How it showed.** `add` exited with 2 and the name of a system call.

**Cause.** The error for a missing path on the command line also caught one from the walk.

**Fix.** It exits with 1 and the advice for a file that changes. To leave the file out would lose one that has only been renamed to a name which the walk has passed.

**Cost.** A tree with short-lived files needs a pattern that leaves them out.

**Test.** `TestWhatVanishesDuringAnAddIsNoBadInput` in `archive`.
