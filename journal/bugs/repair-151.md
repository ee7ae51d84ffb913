# repair-151: A copy that came back with a file or a sector could get no wait for the honest members

Status: fixed. It was found by the test of random faults that showed [store-50](store-50.md), in one run of 6,000.

**Found by.** A test of random faults, during the work on the fixes. Who wrote it was not recorded.

**How it showed.** Five members of seven lied, and gave receipts. A former member's file was missing, or a sector unreadable, for the whole of its wait, which other copies kept running. When it came back, its copies were offered once. Both honest members were away just then, and the holder dropped the last bytes.

**Cause.** [repair-38](repair-38.md) gives a new wait to a copy that the holder has noted as unread. These copies were not in the index, so nothing noted them.

**Fix.** A store that rebuilds its index after missing a part of its log says so in a note, before anything else. A release looks for that note after it has chosen what to drop. If it is there, the release drops nothing, begins every wait again, saves that, and only then deletes the note.

**Cost.** Such a rebuild costs a former member one more wait, about 40 minutes, and only if a member does not take a copy. An ordinary restart costs none. No format changes.

**Test.** `TestACopyThatComesBackWithItsFileGetsAWholeWait` and `TestACopyThatComesBackWithASectorGetsAWholeWait` in `internal/protocol/peer/repair`.
