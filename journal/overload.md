# Past saturation

The aim: refuse early, keep 80% of the peak, and bound memory. [storms.md](storms.md#4-past-saturation) has the first limits.
All figures here are measured, on 3 cores of a machine whose other 29 were busy, with blocks of 4 KB and 7.5 reads to a write. **Runs of one binary differed by up to
a factor of two**, and each figure is of one run of 8 to 10 s. So we went by counts of messages, and by whether a run collapsed, more than by rates.

## Stale reads from a healthy network

Runs past the peak had single misses with no error. We printed the state of every unconfirmed read, and nearly every member in every one was *shunned*.
A member that is late once with a copy is shunned for 30 s, like a liar, and on a busy machine that is soon everyone. It did harm in three ways.

- A read gave a shunned member no time to back its claim. With an old copy in hand and five members claiming a newer one, it returned the old.
  It now waits whenever it is unconfirmed, and waits out the call if more than f claim to hold something newer.
  One that had heard from only f members gave up on the rest after 30 ms; it now gives a second to those heard from lately.
  We never caught a stale read in that trace; `TestAReadOfASlowCohortIsNeverStale` shows both ways to one.
- With nobody fit to ask for the bytes, reads went the cold way, heads first, for half a minute after any busy moment. Or one member was left, and sent every copy.
  Shunning is now ignored once it covers more than f.
- The first answers set the time after which a second member was asked. It now goes by what heads have lately taken, too.

The last two went in together. At 12,750 calls a second, fetches fell from between 4,500 and 9,800 a second to 300.

## One client: the gate

We had blamed refusals that took 0.9 s on the lab falling behind. They were the gate's own: a call waited out its second in the queue, and only then was refused.
The lab did fall behind, but as a result: at 34,000 calls a second, a second's worth of waiting goroutines made it collapse.

The gate now works out the wait from the first in the queue, how long it has been there and behind how many, and refuses on arrival.
A refused write no longer copies and hashes its bytes first, and the lab no longer runs a regular expression over every refusal.

| 14 peers, one `Network` | before | after |
|---|---|---|
| 17,000 a second: median refusal in the first 2 s, and later | 1,003 ms, 42 ms | 8 ms, 6 ms; none of it in the client |
| 34,000 a second: the same | 1,217 ms, up to 31 s | 5 ms, 6 ms |

With all the changes on this page, 7,700 calls a second were done of 8,500, 7,100 of 12,750, and 7,900 of 25,500. No peer passed 37 MiB.

Were writes refused while cores were idle? No: when a quarter of them were, the processes had used 27 of the 30 CPU-seconds there were.

**Distance.** A fixed 256 reads at once is 850 a second at 300 ms, on an idle machine.

| rule | |
|---|---|
| Shrink the limit as latency grows, as TCP Vegas does | Not built. On a full machine more calls at once are cheaper, since they share packets: 0.94 CPU-ms each at 2,550 a second, and 0.64 at 4,250. And sizes differ a thousandfold. |
| **The fixed limit, plus the calls that end within the time of the quickest ever** | Those are on the wire, and no load. It is never less than before. |
| The same, with the quickest of the last few seconds | Not built. In a standing queue that rises with the limit, and the limit with it. |

At 300 ms with real packets, of 1,200 reads and 120 writes a second, 790 and 6 were done before. Now it is 1,190 after four seconds, and 64 writes and rising after eight.
A path that gets longer after a client has started gains nothing, which a run with the `delay` fault showed.

## Many clients: the peers

No run had tried it. In [`many.toml`](../docs/scenarios/many.toml) a hundred clients each stay far below their gates, and seven peers share one core (by `taskset`, once the load starts).
They carried 1,275 calls a second easily. At 2,550 writes took 5 s. At 2,950 nearly no write was saved, reads took seconds, and peers had over 200 MiB.
Nobody ever said "busy" in time: a peer's limits count thousands of calls. Counting the clients' messages showed four things that fed on the delay.

| what | the cure |
|---|---|
| Writes are most of the work: 5,000 reads a second alone took half of the core. | The kernel stamps each datagram. While most reads have waited over 20 ms, a peer refuses a growing share of new proposals, picked by their seq so that members agree. |
| A query that lost its processor looked like a slow disk, so the next ones each got a goroutine, and grew its stack. | One slow query after 16 quick ones no longer counts. |
| Late requests were sent again, which nearly doubled them. | A repeat that arrived before we took up the original is ignored. |
| Late calls piled up past 24, so clients dialled streams: 12% of the peers' time went on handshakes. | A stream also takes 240 calls a second. |

Refusing alone did nothing, and how the writer takes it mattered most. At 2,950 calls a second:

| a refused writer | proposals a second, at most | median read |
|---|---|---|
| tries again as for "busy" (three runs; peers reacted more slowly) | 10,600 | 0.1 to 4.7 s |
| backs off from 250 ms, doubling, until its deadline | 11,100 | 0.1 to 2.2 s |
| gives up | 2,700 | 8 to 47 ms |
| **tries once more after 1 to 2 s** (and the second cure) | 4,700 | 19 to 23 ms after the first 2 s |

We took the last, so that a spike of a second costs no write.

With all four cures, at 4,250 calls a second, every read was answered in five runs of six, and the sixth refused 7. Peers stayed within 67 MiB.
But the median read took 40 to 250 ms in two of those runs and 0.3 to 4.7 s in the other four, and only 20 to 170 writes a second were saved.

We chose reads' waiting as the sign because it cannot trouble a network that only writes, or has a slow disk. The number of writes under way would.
Readers' pushes to members that are merely behind looked like a fifth loop. Stopping them halved the proofs sent in one run and not in another, and changed no latency, so it was not kept.

**A stranger could stop writes by it.** Bursts of queries from one address, four times a second, were most of a peer's reads and kept each other waiting.
At 22, 44 and 66 Mbit/s the peer refused 40%, 77% and 93% of proposals, which it had time to answer (one run each, with the whole network on one core).

| cure | |
|---|---|
| Never go below some 40 votes a second | Not landed. The same flood then had no proposal refused. But a true overload collapsed in two runs of four, against none of four without it. |
| **Count a public address once in 50 ms, and only if it has returned a cookie** | It takes ten. Private addresses count as before, so the figures above stand; for the same reason only a unit test shows it. |

## A stall is not an overload

The gate above refused reads at half of saturation: 1,648 in a large storm, 952 in power cuts, and 2,763 on a contended host. It went by the expected wait, and after any stall
that is long. One refusal then cut its patience to 20 ms, so it refused the rest of the backlog's time too. Stopping the processes with SIGSTOP reproduced it at once.

A stall and an overload begin alike. So the gate waits to see. At first, a queue of over a second had 3 s, counted from when calls succeed again, to fall a tenth below its longest.

| 14 peers on 5 busy cores, 3,750 reads and 500 writes a second; reads and writes refused | before, one run | after, two runs or more |
|---|---|---|
| every peer stopped for 2 s | 6,921 and 1,454 | none |
| everything on one core for 3 s | 5,078 and 1,481 | no read; 585 writes in one run, before the last change below |
| the clients stopped for 0.5 s, and later for 2 s | 5,813 and 2,182, at a fifth more load | none, in one run |

At first we compared the queue with its length when the grace began, and 121 to 423 writes were still refused. Writes yield to reads, so their queue grows for as long as the reads' drains. They now get their grace afterwards.

**The price** was that a true overload was refused only after 4 to 6 s, and the calls of that time were answered seconds late. Throughput seemed the same: at about twice saturation 201,600 reads were done against 205,500,
and with large blocks 30,000 against 31,500 (one run each), though the largest peer then had 82 MiB against 65. Writes that queued before the refusals began may wait 8 s and be refused after all.
With eight `Network`s in one process that had too little CPU even to make the calls, both gates collapsed, and a queue a quarter as long made no difference.

A call that is stuck on a sick cohort used to make way after a second, so 256 of those a second could fill the gate. Now each call that succeeds lets the oldest make way, if that has taken four times as long as it, and as is usual.
Only a unit test shows the difference: with a cohort stopped under 1,500 reads a second, neither gate held up the others.

### Three seconds were too long

On five cores that looked free. On 32 it was not: at twice saturation, 50,000 calls were in progress before the first was refused, which is the lab's own limit, and fewer were done.
We ran `overload.toml` three times for each rule: at 28,560 calls a second, and at 7,140 with 89 of the 100 peers stopped for 2 s. The last row's host was contended, and the others' were not.

| a backlog must be shrinking after | twice saturation: thousands of calls done, of 429 | the stall: reads refused |
|---|---|---|
| the old gate, by the expected wait (`704ab64`) | 207, 245, 239 | not run |
| 3 s (`805f94e`) | 185, 199, 199; up to 54,000 of the rest were turned away by the lab | 0, 0, 0 |
| 1 s (`3a03586`) | 209, 243, 215 | 4,931, 0, 7,237 |
| 1 s and half as many answers as are queued, or else 3 s; a trial, not in the history | 217, 195, 234 | 6,227, 4,537, 2,292 |
| **1 s, but not within 3 s of a stall** | 191, 196, 187 | 0, 0, 0 |

We had guessed that a trickle of answers during the stall was using up the second, hence the trial. It changed nothing, so we think that the network is simply slow for over a second after it wakes.
But a stall leaves a mark that an overload does not: calls get stuck for a second with none overtaking them. The gate goes by that.

The last row's overload never reached the lab's limit, and peers stayed within 39 MiB. It did no more calls than the 3 s rule; on a quiet host we expect it to do as the 1 s rule did, but have not measured that.
At 14,280 calls a second it refused 4, 7 and 27% of the reads. In the stall, up to 174 reads of 94,601 missed under every rule without being refused. They gave no error, so they were stale, and marked unconfirmed: too few members had answered.

## Many clients again: callers hold back

A refusal costs a peer nearly as much as a head, so no rule at the peers alone can shed reads. Heads now carry the share of calls that a strained member wants held back, and those are never sent.
Slow votes count as strain too. Readers no longer push proofs to a strained member: we counted three for each vote.

The runs are of `many.toml` and variants, for 20 s. Other work on the host changed the one core's capacity by up to half from run to run, so only large differences mean anything.

| offered, a second | before, for 10 s, one run each | the last few versions, one run each |
|---|---|---|
| 1,200 writes alone | 1,200 saved of 12,000; the rest failed, most after seconds | 260 to 370 a second. The core does 250 easily. |
| 12,000 reads alone (15,000 before) | a median of 8.8 s, and 45% missed | 5,000 to 6,900 a second, where the core's best is 9,000 to 10,000; from 10 s on, refused on the spot or answered within about a second. In one run the load's own process collapsed. |
| 3,750 reads and 500 writes | medians of 40 ms to 4.7 s; 20 to 170 writes a second | as it is now, every read, with medians of 114 and 14 ms, and 65 and 139 writes a second, in two runs. Two earlier versions had medians of 1.4 s. |

So the peers no longer collapse for good, memory stays near 60 MiB and at most 111, and refusals come before anything is sent. But **reads alone keep only 55 to 70% of their peak**, and the mixed case saves no more writes than it did.

What we got wrong on the way:

- **Holding back reads only after 5 s**, so as never to refuse for a stall. By then the queue was in the peers, which lose a third or more of their speed once they are behind, and clients had dialled streams.
  Calls are now held back at once, and *wait* at their client. Only refusing is put off for 5 s.
- **Periods of a fixed 50 ms.** A peer that is far behind takes up datagrams in bursts, and the empty periods between passed for calm.
- **A floor of 3%.** A call that waits draws again, so thousands of waiting writes let 200 a second through it.
- **Tuning on a model.** A simulated queue kept over 90% busy with gentle cuts and a share that grew ever faster. On real processes that had medians of 1.4 s, since the model does not slow down when it is behind.
  The share still swings, every few seconds, and that is where the rest of the peak goes.

A window for each cohort, as TCP has, would not swing. We did not build it: a hundred writers with one write each are already too many.

## What is left

- Ten addresses that keep a peer's reads waiting can make writes give way. Twenty or more that keep over f members' reads waiting 100 ms can now have honest reads refused, which used to be only slow.
- A client heeds a cohort for a second, so one that reads from it more seldom is never held back. With only such readers, an overload of reads still gets slow and then times out.
- A write that a member turns away, rather than its client, has an unknown outcome, since it was signed and sent.
- Over 4,096 calls stuck on sick cohorts still crowd out the rest.
- Only Linux tells us when a datagram arrived. Elsewhere only slow votes count as strain.
