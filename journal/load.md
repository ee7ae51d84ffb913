# Load at a server: one queue, one credit, one shaper

**What ships.** A request is read only if its sender has credit, which useful work earns. One fair queue then decides who is served, and times each request from when it reached the machine.
While reads are late it lets fewer writes run at once. If its queue stands, it serves reads with a warning, on which [callers send less](calling-load.md), and it refuses by delay only what is far later.
One shaper holds long replies to the uplink's speed. Heartbeats pass everything. [The design](../docs/design.md#load) has the table. See also [strangers](strangers.md).

## The problem

The first fair queue had replaced *strain*, by which a peer told all its callers what share of calls to hold back, and which twenty addresses could drive. The queue was better on real lines, and worse where processors were short.
In `many.toml` it missed 34 to 57% of reads, and in `siege.toml` read p99 was 7 s. Beside it stood five older mechanisms, each with its own constants.

We had blamed the sockets, where the queue could not see what waited. So we timed each stage at one of seven peers that shared a core. Reads waited about 20 ms in the socket, and **100 ms in the queue, while proposals waited 30**.
Whenever no read happened to be queued, the queue started up to 256 writes. Each soon blocked on a lock or a sync, which made room for the next, and they all did their work later, in Go's run queue, ahead of the goroutine that served the reads.

## The queue

| question | what we chose | what else we tried |
|---|---|---|
| How many writes run at once? | Up to 256. That halves whenever a read has waited 20 ms, down to one, and grows by one for every 16 that end. A handler that sleeps gives its place to another. | Always 256. With callers not holding back, `many` then missed 51% of its reads, against 9%. |
| How many workers? | None is counted. One goroutine is always ready to take the next job, and yields first so that sockets are read. | A fixed pool was not built, since handlers wait for disks and for other nodes. |
| A stall or an overload? | A queue *stands* once it has not been empty for half a second and has not shrunk by a tenth. It then stands until it is empty. | Ending that when it had shrunk by a quarter kept 68% of the peak in the simulator, against 89%. |
| What happens to late reads? | They are served with a warning after 100 ms, and refused after 0.6 to 2.5 s. | Refusing alone. See below. |
| Who is warned? | Only an account whose own request has waited, for a processor or for the uplink. A light user is served first, so a flood cannot have it warned. | Warning at 20 ms, for half a second after the last late read. On a shared core that never ended, and a fifth of the reads in `many` were held back. |
| Which requests are refused, so that members agree? | A rank drawn from the request shortens its patience. At twice capacity, over 80% of what each of seven members can do goes to calls that five of them serve (simulated). | With no rank, three busy callers got 70%. |
| Does a refusal count against its account? | Yes. | Without that, 1,000 flooders all looked like newcomers, and a light user lost 15 requests (simulated). |

**A server cannot shed reads.** A refusal costs about two thirds of an answer, and a read that three members refuse wastes the answers of the other four. We had known that, and tried twice all the same.
In the simulator, at twice capacity and with reads alone, refusals kept 20 to 60% of the peak, and none of 36 settings of the caller's response kept 80% for one, 20 and 100 callers alike. A warning wastes nothing, and keeps 87 to 91%.
It is the idea of ECN, and we had once rejected it. That trial had no bound on the writes that ran, so it asked readers to make up for the writers.

## Credit

A stream's window, penalties for junk and a budget for signatures were three answers to one question: how much work to do for a sender before knowing that it is worth doing. Credit is one.

| option | |
|---|---|
| The fair queue alone | Not built. With a thousand flooders an honest writer would get a thousandth of the processor, and the victim's spare time would all go on junk. |
| The fair token bucket that rations handshakes | Not built. Each new identity could have had hundreds of forgeries checked before the first was found. |
| Hang up on junk | Not built. It makes the victim pay for another handshake, and an honest proof can look invalid to a peer that is behind. |
| **A window that useful work opens and waste closes, and a small shared rate for those with none** | A newcomer gets eight writes checked. A flood then backs up at its source, whatever its number of senders. |

We first let a refusal cost no credit, since an honest caller cannot help it. But a stream whose requests are refused on arrival is then read at full speed, and one peer refused 26,000 requests in two seconds and served five.
The old budget also held each collection to a rate in a crowd. That has gone: the queue shares by account alone.

Junk datagrams cost a key derivation each time that their sender is let try again, so one now costs its address a second of its ration, where it had cost a tenth. A server also lets the kernel join the packets of one sender (GRO),
and drops the rest of them after one that it cannot open. The lab's attacker sends in such batches; one that did not would cost its victims more, and we have not measured that.

## Heartbeats

On a busy machine a gateway once had a read refused, with no member in an open term. We did not see it again, but found that **every heartbeat waited for the disk**. It asked the store whether it was full and how far it had got,
and both answers took the lock under which blocks are written. Peers that share a disk would thus lose their leases together, after a stall of four seconds. `TestLeasesAreRenewedWhileTheDiskIsStalled` failed before the change.
At a steward a heartbeat had been priced like a transaction, and shared their class. An admitted peer's now has a class of its own, ahead of all others.

## Where the constants come from

| constant | value | source |
|---|---|---|
| a read is late | 20 ms | Half of the delay after which a reader sends its request again. |
| a read is warned | 100 ms | Half of the latency that we promise. In the simulator 200 ms kept as much of the peak, with a longer tail. |
| a queue stands | 0.5 s | Longer than any round trip, as CoDel's interval must be. |
| a proposal is refused | 0.5 s | At 0.2 s the onset of each attack in `siege` cost writes, 7% in all. That trial also had the smaller penalty for junk. |
| a read is refused | 2.5 s | Half of a request's timeout. At 4 s, small callers heard too late and the simulated cohort collapsed; at 1.5 s refusals took too much of the processor. |
| first and most credit | 384 KB, 8 MiB | Eight small writes cost as much to check as a handshake. Eight large ones keep a disk busy. |
| rates without credit | 500 and 10 small writes a second | About a tenth of a core for replays, and next to nothing for forgeries (calculated). These two are reasoned, and were not varied. |
| weights of the classes | 16 for reads, down to 1 | Only their order was reasoned. They were not varied. |

These made no difference in the simulator, and are gone or were never kept: a threshold for warnings that varies with rank, as in RED; a memory of the last overload; and a separate time for which a queue went on refusing.
The constants of the pool and of the concurrency limit were not tried again.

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

**The simulator found that narrow lines were not shaped at all.** A reply is charged in advance at its expected length, and the rest is given back. Debt beyond a quarter of a second was forgiven in between, so below about 2 Mbit/s
the refund exceeded what had been paid. Only bytes that are sent without asking are now forgiven.

**Reports alone turned out not to be enough.** A stranger could set a quiet peer's speed with five of them, and none came from a line that was swamped.
So a node now pings other nodes while it sends, keeps a ceiling by those pings, and believes a report only as far as they bear it out. See [transport-1](bugs/transport-1.md) and [faults-1](bugs/faults-1.md).

## Repair's pacer

It has [an entry of its own](storms.md).

## Before and after

All are measured, on five cores of a very busy machine. "Old" is `ac73bdf`, which had strain, and "first queue" is `75ff442`. "Now" has all the other changes of the time too, among them the first flight of a read.
Times are p50 and p99, in ms. The old commit's figures for `many` are the range of five runs, which shows how much the machine varied; the rest are single runs.

| | old | first queue | now |
|---|---|---|---|
| `many`: reads | 9 to 42, 360 to 664 | 69, a miss; and 70, 827 | **158, 999** |
| `many`: reads missed; writes missed | none; 68 to 84% | 12% and none; 80 to 82% | 0.4%; **94%** |
| `siege`: reads; writes missed | 4.4, 487; 31% | 38, 1,098; 10% | 8.4, 260; 1.4% |
| `stall`: read p50; p99 of the second window after the stall; calls missed | 0.8; 2.1; none | 1.5; 8.1; none | 1.5; 17; none |
| `many` from two busy clients: reads; reads missed; writes missed | not run | not run | 77, 287; none; 82% |

**`many` is still worse than under strain.** Reads alone take most of the core there, and members find out only from late reads that writes must stop, where strain stopped them at a delay of milliseconds. Its figures moved a great deal with the throttle's settings:
between none and 27% of reads were missed in the last dozen runs, as those changed. The median in `stall` has not come back either. Signatures have become dearer since the old commit, which may explain it, but we have not shown that.
The `stall` run was of `f472011`, just before the last changes to the throttle. [Strangers](strangers.md#a-siege) has more on floods.

**Twice saturation.** `twice.toml` offers 9,000 reads a second from 200 clients to a core that serves 4,500 with a p99 of 26 ms. In two runs it served 3,200 and 2,300 a second in the first ten seconds, and 4,650 and 4,100 after that.
Peers stayed under 50 MiB, and in runs like these about nine refusals in ten were made at once, by the client. That is 92% or more of 4,500. But the core has at times served over 6,000, and **against that it is 70 to 77%**, which misses the target of 80%.
With a thousand clients that were all new, at 10,000 a second and before a new client's guesses were limited, 94% of reads were missed and the lab itself fell 27 s behind. We have not repeated that.

**Recovery.** In each of these, 14 peers had 1,500 reads and 200 writes a second. No call that was due after the fault had ended was missed, as far as windows of 5 and 10 s can show.

| fault | read p99: before, and from 10 s after its end | write p99, from about 5 s after its end |
|---|---|---|
| every peer stopped for 2 s (`stall.toml`) | 8 ms, 10 to 17 ms | 21 ms |
| 200 busy loops on the same cores for 10 s, started by hand | not measured, 24 to 31 ms | 40 ms |
| 60% of the peers cut off for 20 s (`aftermath.toml`) | 10 ms, 15 ms | 38 ms |

The last of these runs also had brief pauses of every peer, 20 s earlier, which the lab could not repeat as often as we had asked. They have since been taken out of the scenario.

## What was deleted

| what | last in |
|---|---|
| the gathering of writes, and handlers in two steps; [what it had saved](write-cost.md) | `d341fea` |
| [our own records after TLS](write-connection.md) | `a5508b7` |
| strain, at the server | `b940a1c` |
| the allowance, `peer/uplink.go`, `datagram/uplink.go`, and repair's rests | `14186e2` |
| penalties, the signature budget, the stream window's slow start, and the two timers of inline queries | `ec05af4` |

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
