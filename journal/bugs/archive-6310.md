# archive-6310: a part copied from an open range gained a byte

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** `bytes=N-` saved one byte too many, or the handler panicked.

**Cause.** The front end gives such a range a length that is one too great, and `ReadContent` did not check its bounds.

**Fix.** The length is clipped, and `ReadContent` refuses a range outside the object.

**Cost.** None.

**Tests.** `TestAPartIsCopiedFromAnOpenRange`.
