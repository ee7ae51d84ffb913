# Proxies for the busiest small block

This entry is from `03c20a60`, and describes that commit. [Little of it ships](../left-behind.md).

**What `03c20a60` has.** When a block under 12 KB has more new readers than a member's line can answer, members and guides name **proxies** in place of the cohort. Those are the first 24 peers of the block's ring.
A proxy gathers its readers' nonces under a Merkle root, and makes one ordinary read in which the members sign their heads together with that root. Each reader gets the copy, the signed heads and its path, and puts them through a tally of its own.

The reader's side is `proxied.go`, the proxy's read is `proxy.go`, and the counting and gathering are in `peer/hot`.

## The problem

The brief's busiest block has 2,700 new readers a second. Each takes about 3.3 KB from every member: the charter, a head, and its share of two copies. That is over three times a line of 20 Mbit/s (calculated).
[Caches](../hot-blocks.md) do not help, since the bytes are only a third of it, and every member must still answer every reader. In `busiest`, `33e36b3b` answered 679 of 54,000 reads (measured, one run, which the collapse made void).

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
Nor does it count a head that claims a fork, since the proxy could withhold the other side. The first version did, and so could miss a fork.
It refuses a charter that has expired, or that is older than the one that it has, or than most of its guides have named.

`proxies.pml` holds, and fails with any of five rules left out. One seed in eleven of the simulator sends readers to proxies, half of which replay, splice, or show the heads of another block.
It finds both planted bugs, in which the signature leaves out the root or the block.

## What makes it quick

- **The proxy's read is the shipped one,** on a link that asks for signatures. So it deals with liars, handovers and half-published writes as any reader does, once for all its readers.
- **A copy comes with the heads if it has changed.** To fetch it afterwards would cost a round trip at each write, which at one write in four seconds is over a hundredth of the readers (calculated).
- **A reader goes by most of those who have answered.** One liar that names proxies diverts it only until the next answer, and one guide that has not heard of the crowd does not send it to the members.
- **Members count distinct readers, against their own lines.** One busy gateway makes no throng, and nor does anything in `town`.
- **Members tell guides which proxies have stopped asking,** so the dead are seldom named after a second or two.

## The result

**The target is not shown on real packets.** With 2,700 readers a second, the lab's one machine of 32 virtual cores runs out of processors, and every run was void.

**Simulated,** by `TestAThrongIsServedThroughProxiesThoughItsBlockIsWrittenAllTheTime`, in three runs. It has the shipped readers, guides, proxies and uplink queues among 60 peers with 20 Mbit/s. No packet is lost, and computing takes no time.
2,700 new readers a second come for 1.25 s, while the block is written ten times a second.

| | median (worst) |
|---|---|
| reads that failed, or were unconfirmed or stale | none |
| p99 from half a second on | 190 ms (192) |
| p99 of all, so with the first readers | 256 ms (263) |
| the busiest member's share of its line | 32% (35%) |

With a tenth of the other peers replaying and a tenth dying, p99 was 484 ms in one such run, before guides diverted a rush.

**Measured,** in `busiest` with other rates, on 32 virtual cores. Each row is one run, unless it says otherwise.

| readers a second | crowd's length | code | result |
|---|---|---|---|
| 2,700 | 20 s | `33e36b3b` | void; 679 reads answered |
| 2,700 | 20 s | proxies alone; three runs | void; under 2,000 answered |
| 1,350 | 6 s | and passes checked only when needed | none missed, all confirmed; median 182 ms and p99 394, or 203 from 2 s on |
| 2,000 | 6 s | the same | void, by a delay line 24 ms late; none missed, all confirmed; median 194, p99 515 |
| 2,700 | 2 to 6 s | the same; three runs | void; most missed |
| 2,000 | 20 s | and guides divert a rush, and a new proxy rests | void; it collapsed after a second, on a host that withheld its processors for 59 s in all |
| 2,700 | 20 s | the same; three runs | void; the first 200 ms of readers had a median of about 270 ms, where it had been about 520, and then it collapsed |

The valid run spent 14 ms of processor on each read: 7.3 in the lab's process, 5.6 in peers and 1.1 in stewards. At 2,700 that would be up to 38 cores (calculated). The lab makes a client and fetches a pass for every read, and carries every packet.
In the collapses, reads were begun late and guides answered late before any proxy failed. So we take the cause to be the machine, though only a larger one can show that.

We had guessed that the members' first tips would come soon enough. They did not: a new reader sends its members 34 requests, most of them guesses at pieces, so the first tenth of a second buried the members, and the tips with them.
Hence a guide that is rushed now names proxies by itself for 300 ms, and a new proxy waits for its route before its second read. Those two were not run apart.
Readers also hedged after two round trips, which every new proxy exceeds. They now wait for three, which has not been run on real packets.

`busiest-large` uses no proxies. In one valid run none of 3,213 reads missed; p99 was 786 ms, and 320 to 360 from 2 s on. A second run was void, and missed none either.

## What is left

- A proxy that lies is named as often as any other, and costs its readers two round trips.
- While a block's answer has a caveat, or is confirmed only by catching a liar, proxies cannot serve it, and its crowd goes to the members.
- A reader that already has the route or the directory asks the members for their heads before it is sent on. That is about a tenth of the load, but it grows with the crowd.
- The heads of larger blocks always come straight from the members.
