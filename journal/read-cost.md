# What a read costs

**What ships.** A read asks all seven members, by datagram. A member answers on the goroutine that received the query, and from memory if it is asked only for a head.
Queries for heads that follow closely on an unanswered one share a packet. A busy daemon lets some garbage gather before it collects.
A read wakes for every answer. It once *dozed* through the first few, and we deleted that; its last commit is `3d72761`.

Large reads stay above [their guard](earlier-figures.md#the-guards-at-d167b8e). Small reads and first reads miss theirs, and [the result](#the-result) says why.
The figures are measured over loopback, on commits up to `753a175` unless others are named. Identical runs on our shared machine differed by 15% or more.

## The problem

A read is seven queries and a proof, where etcd's is one query. We aimed at 1.5 times etcd's reads for each second of processor time at 4 KB, and at 1.0 for first reads and at 512 KB.
[The baseline](baseline.md) reached 1.06, 0.62 and 0.74.

We used two tests. The **benchmark** (`lanternlab bench --against etcd`) saturates seven peers. That hides the usual case, in which a peer sleeps between calls.
So the **wide** test has 30 peers, 3,000 blocks of 4 KB, and 2,400 reads a second from 512 clients.

## What we kept

| change | how we knew | what it gave |
|---|---|---|
| The goroutine that receives a query answers it, and first tries a disk read that cannot block. | The peers made some 14 context switches for a read's seven packets. | There were 7. |
| A busy daemon allows 20 MiB of garbage ([`headroom`](../internal/base/headroom/headroom.go)), and reuses buffers. | Collecting took 6% of a peer in the wide test, and 13% at 512 KB. | With the first change, the peers' time in the wide test fell from 17 s to 12. A busy peer is about 14 MiB larger. |
| A table without pointers holds the newest revision of up to 54,000 blocks, in about 6 MB. | Finding a head in the index was a third of a peer's time in first reads. | The peers' part of a first read fell from 0.226 and 0.225 ms to 0.197 and 0.173. |
| Each call derives a context of its own. | On 32 cores `select` was an eighth of the client, because 64 callers queued for the lock of one shared context. | It is 3%. |

A query that does have to wait for the disk holds up those behind it. So after a slow one, queries go to other goroutines for a while.

### Datagrams or a stream

These are CPU-ms for a read, with eight clients sharing their connections, in two runs each.

| get, 8 clients to a pool | 4 KB | 512 KB |
|---|---|---|
| a stream above 8 calls, or 2 in bulk | 0.295, 0.283 | 2.27, 2.05 |
| always a stream | 0.319, 0.282 | 2.12, 2.00 |
| never | 0.242, 0.241 | 1.98, 1.87 |

With 64 clients it was the other way about: 0.235 with streams, and 0.409 without, in one noisy run each. So a client used to turn to a stream above 24 calls to one member, or 4 long replies. [That has gone](cold-reads.md#what-was-deleted).

### Fewer packets

After that the profile was flat, and over half of it was the cost of sending fourteen packets and waking their receivers.

| option | why, or why not |
|---|---|
| Ask only t members | It saves two queries in seven, but a lone honest holder would go unasked two times in seven. |
| Let two members answer only if they have something newer | A reader cannot tell that silence from slowness, so every read would wait out its grace. |
| **Hold a query for a head while another to that member is unanswered, and send those held as one** | Chosen, in [`transport/batch.go`](../internal/transport/batch.go). A lone read never waits. |

The table gives CPU-ms for a read of 4 KB in the benchmark, by the longest that a query is held. We took 3 ms.

| not at all | 1 ms | 2 ms | 5 ms |
|---|---|---|---|
| 0.350, 0.345 | 0.346, 0.250 | 0.279, 0.232 | 0.247, 0.223 |

This helps a gateway or a restore, where one client has many reads at one member. It does nothing for two million readers who each ask once.

## The result

At `82a2579`, on 32 cores, reads of 4 KB reached 2.03 times etcd's, first reads 1.30, and reads of 512 KB 1.19 (medians of three).
In the wide test, the first three changes, with [datagrams](cold-reads.md) and the signature tables, took a read from 1.48 CPU-ms to 0.86.

Since then we have deleted those tables, dozing and the turn to streams, and added a fair queue at the server and the first flight.
At `d167b8e` the same three figures are 1.40, 0.84 and 1.14, against guards of 1.6, 1.0 and 1.0. The first two were already missed at `75ff442`, before the first flight, which made neither measurably dearer.

We profiled `ea92c8b` on 32 cores in search of waste, and found none worth the risk of a change. The client takes about three quarters of a small read's time.

| share of the client's time | get 4 KB | get-first 4 KB | what would reduce it |
|---|---|---|---|
| sending packets, which on loopback includes waking the peers | 30% | 24% | holding queries for longer, which readers would wait for |
| allocating and collecting | 20% | 18% | pools for a read's state |
| checking the proof | 3% | 18% | [the tables](signatures.md) that we deleted |
| reading and syncing the floor | 3% | 21% | giving up the sync, on which a floor's promise rests |

A read of 4 KB allocates about 25 KB, of which 9 are the reply and its proof. No other one place has over a tenth. We estimated that pools would save 5% of a read, which meets no guard, and each would be a way to use freed memory.
The benchmark's client has Go's default collector, unlike a daemon. With `GOGC=800` in every process, a read cost 0.67 ms against 0.94 and 1.12, and a first read 1.52 against 1.88 and 2.05 (one run against two, on a contended host).
We left the benchmark as it is, since etcd's client has the default too, and the guards were set with it.

A mixed load costs more than these figures suggest. The 12% of calls that are writes take about half of the time, and a call cost 1.99 CPU-ms among 40 peers against 0.97 among 21.
No one part of the profile grew. We think that each message wakes a process whose code and data have left the processor's caches, but had no counters to confirm it.

### Could it be halved?

We profiled all eight processes, with the kernel, at `7b59cc6` and a little after, on four busy cores.

| share, % | 4 KB | 512 KB |
|---|---|---|
| system calls, with the waking of receivers | 30 | 29 |
| sealing and opening packets | 2 | 14 |
| hashing the content | under 1 | 7 |
| reading it from the store | under 5 | 7 |
| allocating | 10 | 7 |
| Go's scheduler, part of which is in the first row | 10 | 7 |

No function outside the kernel's switch of tasks has over 6%. For a large read to cost a third, it would have to cost less than its system calls and its cipher do now, and both go by the number of packets.
Longer packets would do that on loopback, and nowhere that a volunteer lives, so we did not build them.

## Reads in a storm

In [the loopback storm](earlier-figures.md#the-guards-on-cost), read p99 was 53 ms at `75ff442` and 215 ms at `4f5e1b2`, in one run each. A call cost the same in both, 3.7 CPU-ms with repair included, and both kept 26 of the 32 cores busy on average.
But repair ended in 93 s where it had taken 115, and the load's own timers were five times as late. So the machine as a whole ran out of processors for a time. The worst window began 20 to 30 s after the deaths, about when their seats were being taken over.
A profile of the peers shows no one cause: checking proofs took 14%, taking over seats 8%, answering audits 4% and fetching bytes 3%, with some overlap.

Our guess, which we have not tested, is [the pacer](storms.md). A peer that serves repair used to ration its processor time too, and now only ranks that work last in its own queue. That protects its own readers, but not those of 99 other peers on the same cores.
If so, a volunteer's peer, which shares its machine with no other, would not suffer from it. The guard is missed all the same.

## Dozing, and why it went

A read can decide nothing from its first four heads, so for its first 10 ms it was woken only by the fifth and by the last. Writers and heartbeats did likewise.
With four clients on six cores, a read cost 0.453, 0.470, 0.420 and 0.414 ms, against 0.431, 0.497, 0.448 and 0.489 without. On full cores it gained 1% or nothing. It took 4 to 6% off a writer's own time.

It never applied to a distant or a cold read, which are the ones that users wait for. And it put a matter of scheduling into the interface between the protocol and the network. `0bba732` removed it.

Building it did show a fault, whose fix stays. A read took one answer and then decided whether it was finished, so a head that had arrived in time could be left unread. It now takes them all first.

## What failed

- **Hiding from Go's poller that a socket is writable.** Those wake-ups were 3% of a client. With a nested epoll set (`f6a760f`, removed in `53a8450`), clients took 5.9 and 6.0 s, against 5.9 and 5.5 without.
- **Asking a second member for the bytes sooner.** Only a tenth of the slowest 2% of reads were waiting for bytes. The rest were waiting for the fifth head.
- **Huge pages for the heap.** A call cost 2.24 ms against 2.21, and each peer took 3 MiB more.
- **A cheaper sync of the floor,** which is about a quarter of a client's first read. Growing the file a page at a time took a lone sync from 66 µs to 40, and stays, but we could not show the gain in the benchmark. Direct I/O cost the same as a write and a sync.

## Our wrong guesses

- **That the code had regressed.** Reads had been 1.65 times etcd's at `fe241d5`, and were later 1.4 to 1.55. Alternated on one quiet machine, that commit cost 0.590, 0.492, 0.497 and 0.515 ms, and `704ab64` cost 0.510, 0.511, 0.501 and 0.533.
  The host had changed: on a contended one, `704ab64` took 0.89 to 1.09 ms.
- **That the benchmark covered the gateway.** The first plain HTTP load showed that `up` ignored `--cache-mib`, and that a cached block was copied and hashed for each read. Mending both took reads of 512 KB from at most 1,000 a second to 4,700.
- **That processor time was the measure that mattered.** Users wait for round trips and uplinks, which loopback does not have. Changes are now judged [on slow and distant networks](../docs/lab.md#three-networks).
