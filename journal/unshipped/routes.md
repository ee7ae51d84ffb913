# Finding a cohort: what `03c20a60` added

This entry is from `03c20a60`, and describes that commit. [Little of it ships](../left-behind.md).

### Who holds it

Only gateways did, and programs that called `HoldDirectory`. A home that reads from a thousand cohorts paid for a thousand searches.

| option | verdict |
|---|---|
| Every client holds it | A visitor who reads one block would fetch 4.4 MB for it. |
| A flag | Nobody knows when to give it. |
| **A client earns it** | The bytes that its searches receive are a credit. It pulls when that would pay for a whole copy, and is charged what the pull takes, or the whole price if that fails. So the directory costs about what the searches do at most, and nothing once they end. |
| Keep a half-fetched copy from run to run | It would spare the one slow exit below, but needs a second format that nothing signs. Not built. |

The price is 80 bytes for each cohort, by the length of the prefixes that the client has met, and at least 256 KiB. A search brings about 10 KB, so among 40,000 peers a copy is earned by about 500 of them (calculated).
A home keeps the credit and the copy beside its routes. A pull begins when a call has ended, and `Close` waits for it, for up to 6 s at that size. Otherwise a home that runs only short commands would never finish one. On a line under 6 Mbit/s it takes a command that runs for longer.

To load a copy as peers save it took 23 ms at that size, which is half of the round trip that it saves. Nearly all went to decoding each page for its newest term. With that term stored beside the page it takes 3.4 ms (both measured, by one run of `BenchmarkFortyThousandPeers`).

A copy is taken only if it hashes to an edition that the stewards have signed, and is then only a hint. The guides are asked all the same, so a stale one costs requests and no round trip.

### A write with no route

It took five round trips: a guide, the charter, the permit, the votes and the acknowledgements. A request for a permit names no term, so it now goes to the guide's leads beside the request for the charter. Writes also go by the directory, which they did not.
In virtual time that makes four, and three with the directory (`TestAWriteWithNoRouteGetsItsPermitWithTheCharter`).

Three with no directory would need the charter from the guide, which would then hold 80 MB, and a proposal signed with no permit, whose failure has an unknown outcome.
A clearance and a draft go out only with the route. So `put`, which asks for a clearance, and a large write gain only what the directory gives.

### Guesses at pieces that do not exist

A new client's first read guesses at all sixteen pieces, which for a small block are sixteen wasted requests. We left that. A guide knows the size only of a block that is much read, and a home that went by its last sizes would pay a round trip for the next large block.
