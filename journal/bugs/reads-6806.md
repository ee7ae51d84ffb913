# reads-6806: A mistyped collection was an empty page, and pages did not fit a phone

Status: fixed.

**Found by.** A test in Chromium, on real processes.

**How it showed.** `/files/COLLECTION/` gave 200 for a collection that is not registered. On a phone, errors were tiny, and the block page cut off its last column.

**Cause.** Cohorts confirm an empty list for any id. Errors were plain text, which has no viewport, and the history was a table of five columns.

**Fix.** Before it sends an empty page the gateway asks the stewards, and gives 404 if they know no such collection. A browser gets every error as a page. On a narrow screen the history's cells are stacked.

**Cost.** An empty collection's page costs a question to the stewards, of which four are under way at most.

**Test.** `TestWithTheDefaults` in `cmd/lanternpost`: "pages fit a phone" and "a mistyped collection is not an empty one".
