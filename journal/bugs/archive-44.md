# archive-44: A cache could give a strict read an old revision, marked fresh, for a year

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** The answer to `?revision=R&strict` had `Lanternpost-Fresh: true` and was marked immutable.

**Cause.** Whatever named its revision could be cached for good, though a strict answer also says that it is the newest.

**Fix.** A strict answer has `Cache-Control: no-cache`.

**Cost.** None.

**Test.** `TestWithTheDefaults` in `cmd/lanternpost`, under "gateway serves folders in a sandbox".
