# Load at a server: one queue, one shaper, one bucket

**What ships.** One fair queue decides who is served, by class and account, and refuses by delay. One shaper holds long replies to the uplink's speed, which is declared or measured, and requests wait for it
in a second instance of the same queue before the disk is read. Repair's pacer goes by delay. Every rate limit is the same token bucket.
[The design](../docs/design.md#load) has the table, with the older mechanisms that remain. See also [strangers](strangers.md), and [load at a caller](calling-load.md).

## The problem

A peer's limits counted thousands of calls, so it never said "busy" in time. We had answered that with *strain*: a peer worked out a share of calls for its callers to hold back. The share swung every few seconds, and twenty addresses could drive it.
Three shapers shared one uplink, and guessed 50 Mbit/s. Repair took a twentieth of the time as soon as there were 90 requests a second, however idle the cores, and rested its sources as if they had 50 Mbit/s too. On `home` it did not end.

## The queue

| question | what we chose | what else we tried |
|---|---|---|
| How many workers? | None is counted. One goroutine is always ready to take the next job, and Go runs it when a processor is free or a handler blocks. | A fixed pool was not built: handlers wait for disks and for other nodes. |
| Which delay? | The time in the queue itself. | From the kernel's stamp, which includes other processes' turns on the core. Reads were then refused while the queue kept draining. |
| A stall or an overload? | It sheds only when it has not been empty for half a second, and has not shrunk by a tenth. | |
| Does a refusal count against its account? | Yes. | Without that, 1,000 flooders all looked like newcomers, and a light user lost 15 requests (simulated). |
| Which requests, so that members agree? | A rank drawn from the request shortens its patience. At twice capacity, over 80% of what each of seven members can do then goes to calls that five of them serve (simulated). | With no rank, or with one that acts only on arrival, three busy callers got 70%. |
| What gives way? | Proposals. A proof that completes a write has a class of its own, and reads wait up to half a second. | A target of 100 ms for reads. |

**Our wrong guess was that a server can shed reads.** We had written down that a refusal costs nearly as much as a head, and tried all the same: refusing took 19% of the core, and serving 26%.
Each refused read also asked for a new route, at the members and at the stewards. In `many.toml` 71 and 77% of reads were missed, where strain had missed none. It took the later target, and callers that back off after "busy", to end that.

Go also ran a chain of queued jobs ahead of the goroutine that reads the socket. Yielding before each job of a backlog took the median read from 213 ms to 116.

## The shaper

Five readers of a mebibyte within 100 ms overflow a home router, and none of them can know of the others. Measured earlier in `busy-cohort.toml`, less the transfer:

| | p99, ms | packets dropped |
|---|---|---|
| nothing is held | 1,127 | 44,294 |
| three ways for readers to hold back | 767 to 1,138 | 39,037 to 43,876 |
| the member holds pieces to a guessed 50 Mbit/s | 368 | 814 |

The guess was right only because the lab's links had that speed. We had turned down asking the readers, since they measure their own lines too, and can lie. Both can be allowed for.
A reader reports how late its first packet was, and how far apart the rest. Lateness shows that there is a queue, and the spacing gives the line's speed: 48 Mbit/s of 50 within a second, and 17 to 19 of 20 with jitter and loss.
The rate never falls below one at which somebody has lately been served, and it rises while held replies meet no queue. In a model, neither slow readers nor a half of liars throttle a fast line.

| `busy-cohort.toml`, one run each | p99, ms |
|---|---|
| the guess, in two runs | 315, 381 |
| measured, and raised to any faster flight's speed | 786 |
| charged as packets leave | 713 |
| kept at 93% of the line | 483 to 520 |
| **following the flights' speed between probes** | 360 |

A few percent too fast fills a router within a second, and a few too slow doubles the wait in a burst. Serving the pieces of one read together, and not by turns, made no difference that we could measure.
Small blocks pass pieces: in the same queue their p99 had been 196 ms, against 157.

## Repair's pacer

It has [an entry of its own](storms.md).

## Before and after

Measured on four cores of a busy machine, one run each. "Before" is `ac73bdf`. "After" has all the other changes of the time too, among them dearer signatures and the caller's own.

| | before | after |
|---|---|---|
| `home`, 15 peers | repair did not end | it ended after 98 to 112 s, in three runs; at most 2 reads of 2,329 missed |
| `world`, 15 peers | repair did not end | **nor does it now** |
| `busy-cohort.toml`, read p99 | 381 ms | 360 ms |
| `flood.toml` at an eighth of its rates, read p99; no misses | 27 ms | 49 ms, where the calm was 52 |
| `many.toml` at 2,400 reads and 320 writes a second: read p50, p99; writes saved a second | 9, 393 ms; 162 | 116, 434 ms; 124 |
| `many.toml` as it is: reads and writes missed | none; 80% | **46%**; 83% |
| `overload.toml` at 10,200 calls a second: calls done a second; read p50 | 5,900; 223 ms | 5,300; **2,654 ms** |
| `crowd`, read p99, with other runs on the same cores afterwards | 664 ms | **1,524 ms**, nearly all in its first 10 s |
| `cold`, read p99, likewise | 131 ms | 170 ms |

So it is better on real lines, and **worse where processors are far too few**, as in [a siege](strangers.md#a-siege) too. A read now costs a peer about a quarter more and a write a third more, so in `many.toml` the reads alone take four fifths of the core,
and the whole is three times saturation. **But that loss is owed to deleting strain:** at `0ccffe0`, with the same costs and strain still there, no read was missed and the median was 28 ms.
Strain kept most writes from being sent at all, whereas a refusal has to be read and answered. To refuse proposals while reads wait in the socket did not help (55% of reads missed),
and to answer heads ahead of the queue as well only traded misses for delay (25%, and a median of 5.5 s). We kept neither.

On `world` the members with 8 Mbit/s cannot keep up. Writers' uploads take 5.6 Mbit/s of a member's downlink on average (calculated), and a part of 64 KB took those members 1.5 to 2.4 s. They end the load some 60 copies behind,
which is over 30 s of their line. A larger run of `home`, with 495 copies lost, did not end its repair either.

## What was deleted

| what | last in |
|---|---|
| the gathering of writes, and handlers in two steps; [what it had saved](write-cost.md) | `d341fea` |
| [our own records after TLS](write-connection.md) | `a5508b7` |
| strain, at the server | `b940a1c` |
| the allowance, `peer/uplink.go`, `datagram/uplink.go`, and repair's rests | `14186e2` |

## What the earlier mechanisms taught us

These were single runs on busy machines. `overload.md`, `uplinks.md` and `pacing.md` had them in full, and were last in `265e570`.

**Many clients feed on delay.** With seven peers on one core, 1,275 calls a second were easy, and at 2,950 nearly no write was saved. Late queries looked like a slow disk and each got a goroutine; late requests were sent again; and late calls made clients dial, which took 12% of the peers' time.
How a refused writer behaves mattered most: if it tried again as for any "busy" there were 10,600 proposals a second and reads took up to 4.7 s, and if it gave up, 2,700 and 47 ms.

**Strain** ended the collapse, but reads alone kept only 55 to 70% of their peak. At first one address could have 93% of proposals refused, with 66 Mbit/s of queries. A floor of 40 votes a second cured that, but a true overload then collapsed in two runs of four.
We were wrong to hold reads back only after 5 s, to judge by fixed periods of 50 ms, and to tune on a model, which does not slow down when it is behind.

**A stall is not an overload.** A client's gate first made calls wait out a second before refusing them, and collapsed at 34,000 a second; we had blamed the lab. Refusing by the expected wait took 6 ms, but refused 6,921 reads after a stall of 2 s.

| a backlog must be shrinking after | twice saturation: thousands of calls done, of 429 | a stall: reads refused |
|---|---|---|
| no time at all | 207, 245, 239 | not run |
| 3 s | 185, 199, 199 | 0, 0, 0 |
| 1 s | 209, 243, 215 | 4,931, 0, 7,237 |
| **1 s, but not within 3 s of a stall** | 191, 196, 187 | 0, 0, 0 |

We had guessed that a trickle of answers during the stall used up the second, and a trial showed that it did not. A fixed 256 reads at once also meant 790 a second at 300 ms, until calls that were only travelling no longer counted.

**Busy members looked like liars.** One that was late once was shunned for 30 s, so under load everyone was, and reads came back stale or went the cold way. Ignoring that beyond f members cut fetches from over 4,500 a second to 300.

**Ten seconds of starved processors** once made 1,100 of the next 1,114 reads miss. The largest cause was the lab's router, which gave all clients one endless queue. Readers also dialled whoever was silent, never timed a path slower than their retries,
and were sent to caches because the backlog looked like a crowd. With those mended none missed, but a third were late for 18 s.
Holding pieces longer once made things three times worse, because a retry forgot its first ask and then asked for most of the flight again.
