# outside-403: The dashboard's test fails for what Chromium's own pages log

Status: fixed.

**Found by.** Three runs of the tests on a busy machine.

**How it showed.** The test wants an empty console, and found "Slow network is detected".

**Cause.** Chromium draws parts of its own window as pages, under `chrome://`, and their consoles go to the same log.

**Fix.** Lines from such a source are left out. Whatever our page logs still fails the test.

**Cost.** None.

**Test.** `TestWithTheDefaults` in `cmd/lanternpost`.
