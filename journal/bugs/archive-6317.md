# archive-6317: trailing checksums from minio-go were called wrong

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A sound upload got `BadDigest`.

**Cause.** It ends the trailer's line with one more newline, which the front end keeps in the value.

**Fix.** That newline is taken out before the front end checks the trailer.

**Cost.** None.

**Tests.** `TestOnlyWhatWasSignedIsSavedFromChunks`.
