# transport-140: The strangers' test starved its own honest callers

Status: fixed. The fault was in the test.

**Found by.** [Repeated runs](../rare-failures.md) of a test that had failed now and then. Who ran them was not recorded.

**How it showed.** `TestStrangersHoldNothingThatOthersNeed` failed in about one run of 50 with "a read on a slow line: datagrams do not get through", and often the slow writer's dial timed out too.

**Cause.** A trickling attacker paces itself by a read that times out after a second. libp2p agrees on a stream's protocol during its first read, and if that times out, as it can in the opening rush, every later read returns the same timeout at once. The attacker then spun for the rest of the run, in the process that also holds the honest callers and their relays. On two cores, 8 of 17 traced runs used 11 to 18 s of user time, where the others used 3 s, and two profiles put over 80% of it in that loop. One of the eight failed in this way. Its victim answered the reader's first packet within a millisecond, while a timer in the test's process ran 2 s late. No node reads again from a stream that has timed out.

**Fix.** An attacker whose read times out before its deadline counts as cut off, and comes back on a new stream like any other. No limit, timing or assertion has changed, and the slow reader's bare call still gives up after half a second of silence.

**Cost.** None.

**Test.** `TestAnAttackerDoesNotSpinOnAStreamThatHasTimedOutForGood` in `e2e`.

| | runs | failures | runs that spun |
|---|---|---|---|
| before the fix, traced, on two cores each | 17 | 1 | 8 |
| after it, traced, on two cores each | 10 | 0 | 0, though at least three met such a stream |
| after it, two copies on four cores each | 57 | 0 | not traced |

The first few of the last row shared their cores with builds or with another copy, and ran the same check before it had a function of its own. So few runs cannot rule out a failure of one in 50, so the better evidence is that the spinning has gone.
