# transport-468: One stalling member makes a gateway take 3 to 5 s over each new name

Status: open. Listed as `liars/4`.

**Found by.** An independent test of lying members, on the real programs.

**How it showed.** With two such members, 1,100 writes took 204 s, against 3.4 s with none. No call failed.

**Cause.** A server's word to wait counted as an answer. It cleared `Silent`, and made the retry timer that peer's round trip, which lengthened the next timer.

**Fix.** That word is timed only if it answers the first ask, from a peer that is not silent. That was half of the cause: 5 runs of 10 still came to 5 s for a new name.

**What is left.** The member leaves many requests unanswered, and after 30 s answers some that have been repeated for 3 to 4 s. `Client.time` counts that from the first ask, and two such samples make its patience 6 to 9 s. No later answer corrects that, and a read waits so long, up to `longestWait`, before it says "absent".

No fix of that has been built. Without such samples, an honest member whose path has become slower than the retries might never be timed. A shorter wait for a silent member would let a read miss a slow lone holder.

**Cost.** None.

**Test.** `TestBeingToldToWaitDoesNotClearAMemberOfSilence` in `internal/transport/datagram` passes, and `TestAsksThatAMemberDropsDoNotBecomeItsRoundTrip` there is marked.
