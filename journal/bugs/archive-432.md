# archive-432: In an outage a request for a chunk takes 70 s to fail

Status: open. Listed as `gateway/6`.

**Found by.** An independent test of the gateway.

**How it showed.** With the peers paused, a block was refused after 11 s, and a chunk after 70 s.

**Cause.** A chunk's eight names are tried four times, and only each single call is bounded.

**Fix.** None yet.

**Cost.** None so far.

**Test.** `TestARequestForAChunkKeepsToTheGatewaysTimeout` in `e2e/outside`, with `-long`, which is expected to fail.
