# archive-761: On tmpfs, `add` refused a running gateway's home with exit code 1

Status: fixed.

**Found by.** An independent check of the release.

**How it showed.** It said that a program had a file open, and advised stopping that program. N19 asks for exit code 2, and the secret's name.

**Cause.** The first look ended at the first file that could not be watched, which came before the key.

**Fix.** The look goes on, and reports that file only if it finds no bad input.

**Cost.** None.

**Test.** `TestAHomeInMemoryIsRefusedForItsKeyThoughItIsInUse` in `archive`.
