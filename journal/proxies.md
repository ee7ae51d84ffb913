# Proxies for the busiest small block

**What ships.** When a block under 12 KB has more new readers than a member's line can answer, members and guides name **proxies** in place of the cohort. Those are the first 24 peers of the block's ring.
A proxy gathers its readers' nonces under a Merkle root, and makes one ordinary read in which the members sign their heads together with that root. Each reader gets the copy, the signed heads and its path, and puts them through a tally of its own.

The reader's side is [`proxied.go`](../internal/protocol/client/quorum/proxied.go), the proxy's read is [`proxy.go`](../internal/protocol/client/quorum/proxy.go), and the counting and gathering are in [`peer/hot`](../internal/peer/hot).

## The problem

The brief's busiest block has 2,700 new readers a second. Each takes about 3.3 KB from every member: the charter, a head, and its share of two copies. That is over three times a line of 20 Mbit/s (calculated).
[Caches](hot-blocks.md) do not help, since the bytes are only a third of it, and every member must still answer every reader. In `busiest`, `33e36b3b` answered 679 of 54,000 reads (measured, one run, which the collapse made void).

## The options

| option | why, or why not |
|---|---|
| Cache the copy, and ask the members for heads | A member still derives a key and sends two packets for every reader. |
| Members sign heads that are good for a while | Freshness would rest on clocks, and every write would wait for those heads to expire. |
| Let each guide be the proxy | It saves a round trip in the lab, where readers share twenty guides. Among 40,000 guides each has one reader in three seconds, so nothing is gathered. |
| As many proxies as the crowd needs, recruited like caches | A member's load grows with their number, and recruiting takes a round trip just when the line is full. |
| **24 proxies, each of which reads at most every 20 ms** | A member signs at most 1,200 heads a second, whatever the crowd. Nothing is recruited. On lines of 20 Mbit/s they can send about 7,500 replies a second (calculated), and a larger crowd needs a tree of proxies. |

Only the last was built. A proxied read takes three round trips and up to 20 ms, where a direct one with no route takes two.

## Why it is fresh

A tally asks of a head only that it was made after the read began. The nonce did not exist before then, so neither did the root, nor any signature on it.
The signature has a label of its own, and covers the block, the root and the whole head, with its term. A proxy's query cannot name a revision. A member's word that it keeps a revision is signed without a nonce, since it stays true.

A proxy can leave heads out, as a lossy line can. It could also leave out a stamp, and so bring a caveat about. So a reader takes only an answer that has none, and otherwise asks the members, who must then serve it.
It refuses a charter that has expired, or that is older than the one that it has, or than most of its guides have named.

[`proxies.pml`](../model/proxies.pml) holds, and fails with any of five rules left out. One seed in eleven of the simulator sends readers to proxies, half of which replay, splice, or show the heads of another block.
It finds both planted bugs, in which the signature leaves out the root or the block.

## What makes it quick

- **The proxy's read is the shipped one,** on a link that asks for signatures. So it deals with liars, handovers and half-published writes as any reader does, once for all its readers.
- **A copy comes with the heads if it has changed.** To fetch it afterwards would cost a round trip at each write, which at one write in four seconds is over a hundredth of the readers (calculated).
- **A reader goes by most of those who have answered.** One liar that names proxies diverts it only until the next answer, and one guide that has not heard of the crowd does not send it to the members.
- **Members count distinct readers, against their own lines.** One busy gateway makes no throng, and nor does anything in `town`.
- **Members tell guides which proxies have stopped asking,** so the dead are seldom named after a second or two.

## What is left

- A proxy that lies is named as often as any other, and costs its readers two round trips.
- While a block's answer has a caveat, or is confirmed only by catching a liar, proxies cannot serve it, and its crowd goes to the members.
- A reader that already has the route or the directory asks the members for their heads before it is sent on. That is about a tenth of the load, but it grows with the crowd.
- The heads of larger blocks always come straight from the members.
