# archive-124: One time after the year 9999 made `ls --json` fail

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A folder had a file of the year 12000. `ls NAME --json` stopped there with exit code 1. One folder with such a date, which any writer can give it, did the same to the list of the whole collection.

**Cause.** The encoder for JSON refuses a year that does not have four digits.

**Fix.** Such a time is left out.

**Cost.** Such an entry has no `modified`, and such a folder no `time`.

**Test.** `TestATimeThatJSONCannotSpellCostsOnlyItsOwnField` in `internal/app/cli`.
