# archive-45: `-o /dev/stdout` gave spoilt bytes with exit code 0

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** `get -o /dev/stdout >copy` left a file that began with "wrote revision", and with `>>` it emptied the file first. A receipt that went down a pipe had that line after it, and was invalid.

**Cause.** The output was opened a second time, and the command's result was then printed to the same place.

**Fix.** An output file that is standard output is written through the descriptor that is open, and the result then goes to standard error.

**Cost.** None.

**Test.** `TestWithTheDefaults` in `cmd/lanternpost`, by the script `folders.txtar`.
