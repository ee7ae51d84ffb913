# transport-12: A pass drew 24 times as many packets as the specification allows

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** An unverified address was sent 12,288 full packets, where the limit is 512.

**Cause.** An ask could name the parity in all of its 24 spans. It was counted once and sent each time.

**Fix.** The parity is sent once for each ask.

**Cost.** None.

**Test.** `TestRepeatedParitiesCountAgainstAPass` in `internal/transport/datagram`.
