# archive-7411: Nested folders with the same high revision number share an address

Status: open.

**Found by.** Reading the code.

**How it showed.** In a test. `maps/peru` had the file `f`. A writer then gave `maps`, with the path `peru/f`, the same revision number. The gateway's address with that revision then gave the other file's bytes.

**Cause.** The shortest name wins. The gateway looks for a namesake only if `mayBeShared` says so, which it does for numbers below 65,536. A higher one is taken for a clock's reading, but a writer can choose it.

**Fix.** This is what the fix for low numbers leaves, and nothing more has been tried. To look for every number would make each such address depend on the cohorts of all its longer names.

**Test.** `TestAnAddressWithAHighRevisionNeverGivesANamesakesBytes` in `internal/app/gateway`.
