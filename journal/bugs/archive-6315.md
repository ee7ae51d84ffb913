# archive-6315: a deleted folder made S3 listings time out

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** Each of its delete markers took a round trip.

**Cause.** Only the first key of a common prefix was read ahead.

**Fix.** Each round reads four times as many of a prefix as have turned out to be markers, for all prefixes at once.

**Cost.** A listing may read five times the markers that it needs.

**Tests.** `TestDeleteMarkersAreReadInFewRounds`.
