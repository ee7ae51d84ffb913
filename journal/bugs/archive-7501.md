# archive-7501: `restore` replaced an open file to set its time

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A log had the stored bytes and another time. `restore` exited with 0, and the log's writer went on in a deleted file.

**Cause.** An open file with the revision's bytes was taken for the draft that another restore had just put there.

**Fix.** No file that is known to be open is replaced. If it has the entry's bytes and attributes it is left as restored, and otherwise it is named.

**Cost.** A restore exits with 1 for such a file.

**Test.** `TestAnOpenFileIsNotReplacedForItsAttributes` in `archive`.
