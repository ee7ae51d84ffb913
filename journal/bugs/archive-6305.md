# archive-6305: to delete one S3 version erased another, and a put could take effect twice

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** With two gateways, a version whose put got 200 was gone, or lacked its chunks, or came back after it was replaced.

**Cause.** A put with no condition could be saved beneath a later revision, or be signed again. A request with nothing to do reported success from a read.

**Fix.** From level 8 a delete of versions seals the log. Below it, all writes to objects are conditional, and a log with any other gets no order. Requests with nothing to do are confirmed. See [the decision](../s3.md#writes-that-are-still-on-their-way).

**Cost.** Below level 8, more 503s when gateways race, and versions that older gateways wrote keep their space until they are pruned. A delete of an absent key takes one more round trip.

**Tests.** `TestDeletingOneVersionLosesNoOther`, `TestAtLevel7VersionsAreOrderedErasedOnlyIfTheLogIsWhole`, `TestAWriteIsMadeAgainOnlyIfItCannotHaveBeenSaved`.
