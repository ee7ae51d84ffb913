# writes-7406: Readers can see a write again after another has replaced it

Status: open.

**Found by.** Reading the code.

**How it showed.** In a test. A proof of the first attempt of a write W was held back, and so was that of a higher write Z. Both came after W had recalled its attempt, and before it signed again. Readers saw W, then Z, and then W.

**Cause.** A recall finds only what members have a proof of. It cannot stop a proof that comes later, unless something is proven above it already.

**Fix.** This is what [the recall](../late-writes.md#at-most-once) leaves, and nothing more has been built. To have a member acknowledge the copy or vote for the retry, and never both, holds in the model, but can leave neither saved.

**Test.** `TestReadersDoNotSeeAWriteAgainAfterAnotherHasReplacedIt` in `internal/protocol/client/quorum`.
