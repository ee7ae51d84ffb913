# archive-1601: `restore` began a large file again

Status: fixed.

**Found by.** A test on the real programs.

**How it showed.** After an interruption at 70 MiB of 100, the second run moved 106 MiB, though the first had said that it would resume.

**Cause.** A draft had a wholly random name, and was removed on every failure.

**Fix.** A draft's name begins with a hash of its file's. One of a MiB or more stays after an interruption or an outage. The next run locks it, keeps the chunks at its start whose hashes are right, and checks the whole file's SHA-256. It takes up no draft that has a second name, or that others could write to.
A name that followed wholly from the file's would have brought back [archive-6](archive-6.md).

**Cost.** A hidden file stays in the target until a restore goes to its end.

**Test.** `TestARestoreGoesOnWithinAFileAndTrustsNoneOfItsDraft` and `TestADraftThatNoFileTakesUpIsRemoved` in `archive`.
