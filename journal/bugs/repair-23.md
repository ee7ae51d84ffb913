# repair-23: A findings file of a newer version was renamed

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** The guide says that a program leaves a newer file alone. This one was set aside as damaged, and reported as corruption.

**Cause.** Every file that could not be parsed was taken for a damaged one.

**Fix.** A peer refuses to start on a findings file of a newer version, names the file and says what to do.

**Cost.** A flipped bit that turns the version into the very next one stops the peer until the file is moved away.

**Test.** `TestAFileOfANewerVersionIsLeftAlone` in `internal/storage/findingsfile`.
