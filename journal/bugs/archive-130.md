# archive-130: On a disk that ignores case, `get -o x --proof X` left only the proof and exited with 0

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** On an exFAT disk the command said that it had written the revision to `x`, and the one file there held the proof.

**Cause.** The check that two outputs are not one file compared their names byte for byte.

**Fix.** It ignores case, and dots at the end of a name, which such disks drop. The command exits with 2 and writes nothing.

**Cost.** Such a pair of names is refused on every disk.

**Test.** `TestTwoOutputsCannotBeOneFile` in `internal/app/cli`. The first case was run again on a real exFAT disk.
