# transport-468: One stalling member makes a gateway take 3 to 5 s over each new name

Status: open. Listed as `liars/4`.

**Found by.** An independent test of lying members, on the real programs.

**How it showed.** With two such members, 1,100 writes took 204 s, against 3.4 s with none. No call failed.

**Cause.** A server's word to wait counts as an answer. It clears `Silent`, and makes the retry timer that peer's round trip.

**Fix.** None has been tried. That word could count for neither.

**Cost.** None.

**Test.** `TestBeingToldToWaitDoesNotClearAMemberOfSilence` in `internal/transport/datagram`.
