# archive-7102: an abort succeeded although its upload had made a version

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** The completion got 200 and the abort 204, if a put to the key came between them.

**Cause.** The abort looked only at the current version.

**Fix.** After its fence it looks through the object's log, which from level 8 it seals.

**Cost.** An abort reads the key's history.

**Test.** `TestAnAbortFailsIfTheUploadsVersionHasBeenReplaced`.
