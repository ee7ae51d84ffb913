# archive-432: In an outage a request for a chunk takes 70 s to fail

Status: fixed. Listed as `gateway/6`.

**Found by.** An independent test of the gateway.

**How it showed.** With the peers paused, a block was refused after 11 s, and a chunk after 70 s.

**Cause.** A chunk's eight names are tried four times, and only each single call is bounded.

**Fix.** Until its reply has begun, a gateway tries all the other names at once when one is refused, and begins no new attempt after the time of one call. A single deadline would have been wrong: a chunk that was saved under a later name is found only after the first has failed.

**Cost.** A refusal can still take as long as two calls. A request no longer waits out an outage that is longer than that, unless its download is under way.

**Test.** `TestAReaderInAHurryGivesUpAChunkInTheTimeOfTwoCalls` in `archive`, and `TestARequestForAChunkKeepsToTheGatewaysTimeout` in `e2e/outside`, with `-long`.
