# transport-468: One stalling member makes a gateway take 3 to 5 s over each new name

Status: fixed. Listed as `liars/4`.

**Found by.** An independent test of lying members, on the real programs.

**How it showed.** With two such members, 1,100 writes took 204 s, against 3.4 s with none. No call failed.

**Cause.** A server's word to wait counted as an answer. It cleared `Silent`, and made the retry timer that peer's round trip, which lengthened the next timer.

**Fix.** That word is timed only if it answers the first ask, from a peer that is not silent. After 100 s beside a stalling member, a new name took 0.04 s.

**Cost.** None.

**Test.** `TestBeingToldToWaitDoesNotClearAMemberOfSilence` in `internal/transport/datagram`.
