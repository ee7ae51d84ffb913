# transport-130: A reader whose line lost many packets was taken for a staller, and refused memory

Status: fixed.

**Found by.** [Repeated runs](../rare-failures.md) of a test that had failed now and then. Who ran them was not recorded.

**How it showed.** `TestStrangersHoldNothingThatOthersNeed` failed in about one run of 25 on cores of its own, with "a read on a slow line: no memory to spare for this call".

**Cause.** The test's slow line drops what it cannot carry, so its reader draws about four times the reply's fragments. A server forgets a call once it has sent three times the fragments and 96 more, and the reader then asks again. But the server also counted that reply as abandoned, which is the mark by which the pool tells stallers from honest callers. In nearly every run, the reader therefore spent its last two seconds ranked with the attackers. A trace of a failing run shows the rest: it was evicted three times in 0.3 s while it moved at full speed, each eviction marked it again, and at last nothing in the pool was worse than it. A reader whose word that it was done got lost was marked in the same way. The rule is older than outside-81, which plays no part.

**Fix.** However a call ends, short of an eviction, its reply counts as collected if as many fragments have left as it has. That was already the rule for a caller who says that it is done, so an attacker gains nothing. An independent reading agrees: a caller who draws less, or who is evicted, is marked as before, and one who draws it all keeps its hold no longer than it could by a late word that it was done.

**Cost.** None.

**Test.** `TestOnlyACallerWhoHasNotDrawnItsReplyHasAbandonedIt` in `internal/transport/datagram`.

The counts of the strangers' test follow. Two copies ran side by side, each on two cores, unless the row says otherwise.

| | runs | "no memory to spare" | "datagrams do not get through" |
|---|---|---|---|
| before the fix, with tracing; other tests shared the cores at first | 28 | 1 | 3, all while the cores were shared |
| after it, beside a build | 6 | 0 | 1 |
| after it, with tracing, three copies sharing four cores | 16 | 1, which is [transport-131](transport-131.md) | 0 |
| after it | 50 | 0 | 1 |

The last column is a different failure, and was the test's own fault: see [transport-140](transport-140.md).
