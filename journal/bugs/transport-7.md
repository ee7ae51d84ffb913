# transport-7: One request crashed any peer that was built for 32 bits

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A `FetchDirectory` whose sums had their top bit set made a 386 peer panic with a negative index.

**Cause.** The sender's `uint32` was turned into an `int` before its remainder was taken.

**Fix.** The remainder is taken first. We read every other conversion to `int`, and mended those that could wrap: the count of a claimed size's pieces, a member's claimed backlog, an epoch's council, and the order in which routes were used.

**Cost.** None.

**Test.** `TestAHighSumDoesNotCrashA32BitPeer` in `internal/protocol/common/directory`, with `GOARCH=386`.
