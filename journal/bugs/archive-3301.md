# archive-3301: A repeated completion could get 200 for an object without its chunks

Status: fixed.

**Found by.** Reading the code.

**How it showed.** A gap can hide a sweep's fence, so a completion confirms its chunks again after such a write, and fails if they are gone. If the upload or a part was gone too, the client's retry got 200.

**Cause.** The retry took the object's revision for proof that the first try had succeeded.

**Fix.** It confirms the chunks first.

**Cost.** A completion that is repeated after its upload has ended takes as long as the first.

**Test.** `TestARepeatedCompletionVouchesForNoObjectWithoutItsChunks` in `cmd/lanternpost-s3`.
