# archive-19: One request for a deep path took a gateway's memory, 1 MiB for each level

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A folder of 170 KB in the first format, and one request, took a gateway with a cache of 64 MiB to 1,093 MiB.

**Cause.** The lookup went down from inside its loop over a listing, so every listing on the way stayed open. It did not apply the format's limit of 512 levels.

**Fix.** The lookup closes each listing before it opens the next, and stops at the limit.

**Cost.** None.

**Test.** `TestALookupInTheFirstFormatHoldsOnlyAFewChunks` in `archive`, and `TestOneRequestCannotFillAGatewaysMemory` in `e2e/outside`.
