# archive-6505: A zip file moved old dates a century ahead

Status: fixed.

**Found by.** Reading the code, and then a test on real processes.

**How it showed.** `unzip` dated a file of 1969 in 2105, and other programs every file from before 1980 in about 2100.

**Cause.** Both of an entry's fields for its time wrap round.

**Fix.** It gets the nearest time from 1980 to 2106. A tar file has the true one.

**Test.** `TestAZipFileHasTheNearestTimeThatItCanHold` in `internal/app/gateway`.
