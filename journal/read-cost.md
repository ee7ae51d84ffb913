# What a read costs

The second number is verified reads per CPU-second, and the aim was 1.5 times etcd's at 4 KB, 1.0 for first reads and 1.0 at 512 KB.
But the benchmark's seven saturated peers hide the usual case, where a peer sleeps between calls. So there were two tests:

- **bench**: `lanternlab bench --against etcd --ops get,get-first`.
- **wide**: a scenario of 30 honest peers, 3,000 blocks of 4 KB, and 2,400 reads a second for 12 s from 512 clients in 3 pools.

All figures are measured, on 8 cores of a virtual machine whose other 24 were busy. Runs of one binary differ by 15% or more.

## Result

CPU-ms a read, of every process. The median of three alternating runs, with the worst in brackets. "Now" includes the other
gains since the tag, above all [datagrams](cold-reads.md) and the tables for signatures.

| | `baseline` | now | etcd | times etcd | aim |
|---|---|---|---|---|---|
| get 4 KB | 0.326 (0.337) | 0.259 (0.303) | 0.420 | 1.53 (1.44) | 1.5 |
| get-first 4 KB | 0.760 (0.842) | 0.491 (0.588) | 0.387 | **0.79** (0.75) | 1.0 |
| get 512 KB | 2.71 (2.78) | 1.84 (2.20) | 2.07 | 1.10 (0.94) | 1.0 |
| get-first 512 KB | 3.05 (3.69) | 2.55 (2.82) | 2.10 | 0.77 (0.74) | |
| wide | 1.48 (1.67) | 0.86 (0.88) | | | |
| wide: the peers' CPU-s | 24 (27) | 10 (10) | | | |
| wide: a peer's PSS, MiB | 19 | 32 (33) | | | |

Two aims are met with nothing to spare. First reads miss theirs: over a later read they add six signatures (24% of the client) and a
sync of the floor (22%), of which etcd does neither. We did not repeat this on 32 cores, where the baseline stood worse against etcd.

## What worked

**Let a peer wake once.** `perf record -e cs` showed some 14 context switches at the peers for a read's seven packets. A query for a copy
went to another goroutine, which woke a second thread. Its `pread` then woke Go's monitor thread, which polls until the process is idle again.
Now the goroutine that receives the query answers it, and reads with `RWF_NOWAIT`, as a raw call, before it tries an ordinary one. That left 7 switches.
The price: a copy that does have to wait for the disk holds up the queries behind it. After one such, copies go to other goroutines for 32 times as long as it took.

**Collect less often.** A peer's live heap is a few megabytes, and collecting it took 6% of a peer in the wide test, 9% in the benchmark and 13% at 512 KB.
Package `headroom` allows 20 MiB of garbage while a daemon is busy and returns it after 20 quiet seconds. A busy peer is about 14 MiB larger for it.
The buffer of a block that has been served is used again, and coders and frames come from pools.

Those two went in together, and we did not measure them apart. The peers' CPU in the wide test went from 17 s to 12 and 12, in alternating runs.

**Keep to datagrams for longer.** A call took a stream once eight were in progress, and a slow member's stragglers were enough to get there. Two runs each:

| get, 8 clients to a pool | 4 KB | 512 KB |
|---|---|---|
| a stream above 8 calls, or 2 in bulk | 0.295, 0.283 | 2.27, 2.05 |
| always a stream | 0.319, 0.282 | 2.12, 2.00 |
| never | 0.242, 0.241 | 1.98, 1.87 |

With 64 clients to a pool it was the other way about (0.235 with streams, 0.409 without; one noisy run each). The limits are now 24 calls, and 4 long replies.

**Answer for cold blocks from memory.** In first reads, finding a head in the index was a third of a peer's CPU. A table without pointers now has the newest revision of up
to 54,000 blocks, in about 6 MB. The peers' part of a first read went from 0.226 and 0.225 to 0.197 and 0.173. A larger store gains only in proportion.

**Sync floors without growing the file.** Alone, an append and its sync took 66 µs of CPU, and an overwrite 40. The log now grows a page at a time. In the
benchmark the sync still takes 15% of a first read's client, against 12 to 16% before, so we cannot show the gain there. Looking for another process's floors costs one more system call.

## What did not

**Hiding that a socket is writable.** Every packet sent wakes Go's poller, which was 3% of a client. f6a760f showed the poller a nested epoll set in place of the socket.
Side by side on four cores each, then swapped, clients took 5.9 and 6.0 s against 5.9 and 5.5, and peers 5.5 and 5.7 against 5.3 and 5.0. 53a8450 removed it.
A network card reports a packet as sent later than loopback does, so it might pay there; we did not try.

**Waking the reader once.** To find the most that this could give, we held back the wake-up until all seven had answered, which a real read may not do.
Clients took 5.8 and 6.0 s against 6.0 and 6.3. That is not worth entangling the rules for patience.

Judged from the profile, and not built:

- One `sendmmsg` for seven queries. Nearly all of a send is the work for each packet, and over half is waking the receiver, which loopback charges to the sender.
- Remembering whole proofs. Checking a remembered one is 9% of a client; one hash in place of many might save half of that, and would add to every first read.
- Another BLAKE3. At 512 KB it is 13% of a client, nearly all of it in AVX-512.

## A peer with 52,500 blocks

Blocks of 4 KB; the worst of seven `lanternpost peer` processes, after every block had been read; windows of 30 s in one run.

| | CPU, idle | PSS, idle | of which not the program file |
|---|---|---|---|
| public timing | 0.14% (median 0.05%) | 30 MiB | 28 MiB |
| local timing | **0.43%** | 36 MiB | 34 MiB |

The peers had been restarted. With public timing, the windows in the first few minutes after that showed up to 4.8% and 47 MiB; we took that for their handovers, and did not check.
In a storm (the lab's peers, ten of them, one killed, 2,400 reads and 320 writes a second) the largest was 69 MiB.

Scrub notes its place at each round. That made the store save its index every half minute, and every few saves made it rewrite itself: over a third of an idle
peer's CPU. Small changes now wait for an hour.

Local timing still misses the aim of 0.3%. It beats twenty times as often as public timing, and scrubs and audits thirty times; that is some fifty context switches a second, at 80 µs each on this machine.

PSS shares the program's pages among 22 processes here. This kernel maps 48 MiB of the file, so a peer alone on its machine would show its RSS: **78 MiB**. Those pages are
clean, and the system can take them back. A program without the stewards' code would be smaller.

## Queries that travel together

After all that, the profile was flat, and over half of it was the cost of having fourteen packets: sending, polling, waking. No packet could be made much cheaper, so we looked for ways to have fewer.

| way | why not, or what it gave |
|---|---|
| Ask only t members | Saves two packets in seven, and a lone honest holder would go unasked two times in seven. Not built. |
| Two members answer only if they have something newer | A reader cannot tell that silence from slowness, so every read would wait out its grace. Not built. |
| Streams for everything, which batch by themselves | Measured above: dearer below two dozen calls at once. |
| **Hold a query for a head while another to that member is unanswered, and send those held as one** | Built: [`transport/bundle.go`](../internal/transport/bundle.go). |

CPU-ms a read of 4 KB in the benchmark, on five cores, two runs each, by the longest that a query is held:

| not at all | 1 ms | 2 ms | 5 ms |
|---|---|---|---|
| 0.350, 0.345 | 0.346, 0.250 | 0.279, 0.232 | 0.247, 0.223 |

We took 3 ms. Latency fell with the cost (p99 from 16 ms to about 10), since the machine was full. On a distant path a busy gateway's reads take up to 3 ms longer; a lone read never waits.
Queries for bytes stay out of bundles, or one large block would hold up fifteen heads.

**This helps a gateway, a restore or a hot block, where one client has many reads at one member. It does nothing for two million readers who each ask once.**

## The gateway

Driving `up`'s gateway with plain HTTP, which no benchmark had done, showed three things. One run each, 12 peers on five cores.

- `up` took `--cache-mib` and ignored it. A cached block was also copied and hashed again for each read. With both mended, reads of 512 KB went from 600 to 1,000 a second to 4,700, and those of 4 KB from 9,400 to 11,500.
- With 1,000 clients, the slowest request took the whole five seconds of the run. Idle connections held all 1,024 places. A full gateway now stops keeping connections alive, and the slowest took 0.2 s.

## An idle peer, again

Half of an idle peer's time was waking up: seven chores with timers of their own, and some six context switches for each. They now fall due together ([`internal/base/pulse`](../internal/base/pulse/pulse.go)).
With local timing, that took a peer from about 75 switches a second to 45, and from 0.53% of a core (64,000 blocks) to 0.37% (43,000), on a busy machine. A quarter of what is left is scrubbing.

Its live heap was 11 MB, and scrubbing's garbage slowly doubled that, to 47 MiB PSS. A calm process now collects after 4 MiB, and stays at 35.

## An idle peer, a third time

It still used 0.32% of a core with local timing, at 23 context switches a second. A third was scrubbing, and a tenth was collecting its garbage.
Scrub listed 64 revisions and then looked each one up again, through the cache of heads, and dropped each buffer. It also wrote down its place every round, and so the store's mark too.
The store now checks the rows that it has just listed (`Examine`), and the place is noted twice a minute. As many revisions are read, with the same checksums and hashes.

Seven peers with 52,500 blocks, restarted and read once, on 3 cores of a busy machine: 0.31 to 0.35% before, and 0.20 to 0.27% after. Both had 29 MiB PSS.
Freshly written and not restarted, they took 0.29 to 0.36% before and 0.23 to 0.29% after, and 32 to 35 MiB either way: memory did not gain.
What is left is mostly waking for heartbeats and audits.

## A wide network, again

We profiled 30 peers once more, and found nothing that was worth 3% of a read. A quarter of a peer is going to sleep and waking, and a fifth of a client is its seven sends; the lab's second check is 4.5% of the client.
With the usual share of writes, answering reads is only a quarter of a peer's time. Two ideas about the slowest reads came to nothing:

- Asking a second member for the bytes sooner. Of the slowest 2% of reads, only a tenth were waiting for bytes. The rest waited for the fifth head: its p99 was 3.6 ms, and the read's 4.6.
- A scheduling slice of 0.3 ms in place of 2.8, so that a peer that wakes waits less for the processor. In five alternating pairs p99 was 6.6, 8.4, 14.6, 23.0 and 18.4 ms with it, and 6.1, 8.6, 15.4, 16.6 and 43.0 without.

## Floors, again

A first read's sync of its floor is a quarter of the client, and a quarter of that is writing the file's inode. We guessed that our own `stat` dirtied it, and asked `statx` for size and identity alone.
The share stayed at 6%: on this file system, which has no journal, the write itself is enough. Direct I/O with `O_DSYNC` cost the same as a write and a sync, 80 to 100 µs. Neither was kept.

## A regression that was not one

Reads of 4 KB had been 1.65 times etcd at `fe241d5`, and were later 1.4 to 1.55. We alternated that commit with `704ab64` on one quiet machine of 32 AMD cores.
They cost 0.590, 0.492, 0.497 and 0.515 ms, and 0.510, 0.511, 0.501 and 0.533. So the code had not changed the cost. The host does: on a contended one, `704ab64` took 0.89 to 1.09 ms.

That was also our first profile of reads on 32 cores, and it showed what six never had. **An eighth of the client was `select`**, against 3% on six cores, and most of that was waiting for a lock.
A read waits for an answer, a timer or its context, and `select` locks all three. The benchmark's 64 clients share one context, as a program's workers often do, so they queued for it at every answer.

| change | what it gave |
|---|---|
| A call derives a context of its own. | `select` is 3% of the client on 32 cores. |
| A read dozes until the t'th head, and then until the last. | With four clients on six cores, 0.453, 0.470, 0.420 and 0.414 ms against 0.431, 0.497, 0.448 and 0.489. On full cores, 1% or nothing. |
| BLAKE3 on one goroutine. | 512 KB on 32 contended cores: 4.30, 4.04 and 4.11 ms against 4.38 each time without it or dozing. Alone, a block takes 103 µs either way, give or take 4. |

We had [turned dozing down](#what-did-not) on cores that were busy, where a wake-up is cheap. It stays out of the rules for patience by ending after 10 ms, which is less than they wait for a head that is needed; cold and distant reads never doze.
It did show a fault. A read took one answer and then decided whether it was finished, so a head that had come within the grace could be left unread behind another. It now takes them all first.

The result, from `lanternlab bench --against etcd --duration 2s --put-mib 256` on a quiet machine of 32 AMD cores, alternating. "After" is `f328072`, which has the same hour's other work too.

| CPU-ms | `704ab64` | after | after, times etcd |
|---|---|---|---|
| get 4 KB | 0.646, 0.567, 0.639 | 0.542, 0.538, 0.511 | 1.93, 1.95, 2.05 |
| get-first 4 KB | 0.992, 0.859, 0.854 | 0.945, 0.916, 0.806 | 1.10, 1.13, 1.28 |
| get 512 KB | 3.55, 3.01, 2.99 | 3.23, 2.90, 2.78 | 1.11, 1.24, 1.25 |
| put 4 KB | 4.76, 4.49, 4.42 | 4.44, 4.30, 4.29 | 0.51, 0.50, 0.49 |

Reads of 4 KB went from about 23,000 a second to 36,000. First reads did not measurably gain. On a contended host they were 0.87, 1.07 and 1.09 times etcd, and on six cores, before these changes, 0.75 in one run.

Not built, each for a gain that we estimated from that profile:

- Less garbage. A read allocates 18 KB in 85 pieces, and collecting and allocating are a fifth of the client. A third is the block and no other piece is much over a tenth, so each pool would give 1 or 2%.
- At 512 KB, not copying the block into its frame, and not hashing the reply for its edition: 2% each.
- Not sending a proof that the reader has: about a tenth for a block read again, and nothing for a first read. A gateway's cache does better already.

## Where a wide network's time goes

An operation costs about 3 ms among 100 peers, against 0.7 for a read in the benchmark. We profiled two smaller networks on six cores, with the usual two writes to fifteen reads. One run each.

| | 40 peers, 1,700 calls a second from three pools | 21 peers, 5,100 from one |
|---|---|---|
| CPU-ms an operation | 1.99 | 0.97 |
| peers: writes, without their syncs | 19% | 26% |
| peers: syncs | 9% | 10% |
| peers: stamps | 3% | 3% |
| peers: reads | 15% | 14% |
| peers: going to sleep and waking | 9% | 8% |
| peers: the rest | 5% | 3% |
| clients, with the lab's own work | 30% | 32% |
| stewards | 8% | 4% |

Two things make the difference. **An operation is not a read**: the 12% that are writes take about half of the time. And the shares hardly move while the total doubles, so no one part grows with the network.
Everything is slower, we think because each message wakes a process whose code and data have left the processor's caches. This machine has no counters to confirm it. Waking a processor on a virtual machine is dear too: about a seventh of all samples.

So the only structural saving is fewer messages, and we found no acceptable way to it.

| way | why not |
|---|---|
| Huge pages for the heap, in case address translation was the cost | Tried, side by side: 2.24 ms against 2.21, and 3 MiB more for each peer. The program's code had them already. |
| A peer waits a millisecond or two for more queries | That batches only where peers are busy, as they then do unasked, and it slows every read. |
| Reads of one block through one client share a round | A tenth of the CPU near saturation (calculated), but only because the lab's readers share clients. Each would wait for the round before it. |
| A stream's reader does a lone write itself | Up to 5%, but nobody would answer reads during its sync. |

Wide networks cost what they did: 2.19 ms against 2.15, side by side. The full peak cannot fit one such machine in any case, since 8,000 writes a second at the benchmark's best, 2.3 ms, are 18 cores.

## An idle peer, a fourth time

This time we listed each context switch by the clock.

- Every heartbeat woke the peer twice. The timer for repeating a datagram went off 40 ms later, with nothing to repeat: 5 of 21 switches a second. It is now stopped. Go leaves a stopped timer in its heap, so about half of them remain.
- A heartbeat dozes until a quorum has replied.
- The file of routes was written and synced about every ten seconds. A route was compared with its epoch's signatures, which need not be the same from steward to steward.
- Looking for stray pending proposals took up to 6%, when there were none: the index steps over the deleted ones.
- Scrub does eight pages in a row and rests eight times as long, and checks a stamp's checksum without decoding it. As many revisions are read in an hour.

Two networks of seven peers with 52,500 blocks were filled together on the same six cores, left for a minute, and watched for 30 s four times. The old peers used 0.21 to 0.29% of a core, with a median of 0.24,
and the new 0.16 to 0.24%, with a median of 0.19. The rest of the machine was busy, but those cores were not. Just after a fill, with tests running beside them, the old peers had used 0.34 to 0.56%, so the figure depends on the neighbours more than on this gain.

What is left is audits, both ends (23%), waking (24%), heartbeats (19%) and scrubbing (18%). `up` does those twenty to thirty times as often as a public network.
