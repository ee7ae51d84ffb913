# archive-6205: A later export took the stamp off a kept proof

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** After an export from a dead peer's folder, an anchored proof verified as undated, and was not imported.

**Cause.** A proof was replaced by any that differed.

**Fix.** The kept proof stays if it outranks the new one. So does the index's word that it was anchored.

**Cost.** One more check for each listed proof that has no stamp.

**Test.** `TestALaterExportKeepsWhatDatesAProof` in `internal/app/export`.
