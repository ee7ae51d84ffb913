# transport-18: A longer route kept a node at 0.75 Mbit/s until it was restarted

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** After all of a node's round trips grew by 60 ms, as they do behind a new tunnel, it kept to its least rate on an empty line for good. The fix for [faults-1](faults-1.md) brought this.

**Cause.** A ping counted as late against the shortest round trip that its landmark had ever had, and a landmark was kept for as long as it answered.

**Fix.** Each minute the oldest landmark is replaced, if it is over five minutes old. A new one is timed afresh, even if it is the same node.

**Cost.** A longer route still slows a node for up to ten minutes. A queue that the household keeps standing for that long without a break comes to pass for distance, as it does in LEDBAT.

**Test.** `TestALongerRouteIsNotTakenForAFullLineForEver` in `internal/transport`.
