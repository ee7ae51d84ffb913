# What a write costs

**Both targets are missed.** On 32 cores a write of 4 KB costs 4.3 ms, which is about 0.47 times etcd's operations per CPU-second (calculated from an earlier run of etcd), against 0.8. At 512 KB it is about 1.1, against 4.
There were three passes. The first took about 40% off the baseline's CPU at 4 KB and 20% at 512 KB. [The second](#the-second-pass) took a fifth off what was left.
[The third](#the-third-pass) looked for a better structure, and found a sixth at 4 KB and nothing at 512 KB.

The first pass was measured on eight cores of a 32-core virtual machine whose other cores were busy. Identical runs differed by up to 60%, so small
changes were judged by their share of a `perf` profile. At 512 KB the yardstick was the share spent hashing and encrypting, which no change touched.

## Against the baseline

`lanternlab bench --ops put --against etcd`, alternating. CPU-ms for a write, clients included. "After" has the work on reads of the same hour too.

| | baseline | after | etcd | after, as a multiple of etcd |
|---|---|---|---|---|
| 4 KB | 5.43, 5.42, 7.95 | 3.19, 5.10, 3.24 | 1.26, 2.04, 1.37 | 0.40, 0.40, 0.42 |
| 4 KB, a quieter spell | 4.71, 4.89, 4.96 | 2.86, 3.11, 2.99 | 1.37, 1.20, 1.26 | 0.48, 0.38, 0.42 |
| 512 KB | 27.4, 26.7, 34.1 | 19.9, 29.9, 22.1 | 23.5, 33.1, 27.8 | 1.19, 1.11, 1.26 |
| 512 KB, a quieter spell | 21.8, 21.7, 23.6 | 18.4, 17.3, 17.7 | not run | |

A repaired copy of 4 KB, both ends, with disk and network in memory (`BenchmarkCatchUp`): 258, 250, 241 µs before; 175, 196, 203 after.

The ratio depends on the machine. On all 32 cores the baseline cost 8.5 and 39 ms, and etcd 2.0 and 53. On our eight, etcd's 512 KB cost anything from 23 to 63.

## Signatures: 38% of a peer

A write is 47 checks: the writer's signature and five votes at each of seven members, and the votes at the client. But they are by few keys. A key that has passed 16 times
now gets a table of 24 KiB, with which R is recomputed in 64 additions and 16 doublings ([`internal/base/sigcheck`](../internal/base/sigcheck)).

| µs | the library, keys cached | tables |
|---|---|---|
| one signature | 36 | 15 |
| five | 116 to 139 | 53 to 57 |

That alone took a write from 4.68 to 3.45 ms (one run each). Only an exact match is believed, and anything else goes to the library, so ZIP 215 still decides. A fuzz test compares the two
on keys and nonces with every small-order part; it has had 118,000 inputs so far.

In a storm, a check cost nearly twice what the benchmark said, because with many processes no table stays in the processor's cache. Copying out all
64 entries first lets the misses overlap: with cold tables, 18 µs became 11.6.

The costs: some 300 lines of curve arithmetic of our own, over CIRCL's field; 135 µs to make a table; at most 256 tables, 6 MiB, for a verifier ([since raised](scale.md#what-a-client-forgot) for clients), and 1.7 MiB for a peer with 72 neighbours (calculated). A bad signature by a known key
pays for the table's try as well as the library's.

## Copies: the cost of 512 KB

At this size a sixth of the time was page faults and an eighth `memmove`.

| change | gain, in three alternating runs |
|---|---|
| **The seven requests borrow one block**, where each had its own copy | about 12% |
| **A write arrives in a reused buffer** | about 9% |
| One system call for the four TLS records of a frame | 2% in one comparison, none in another; dropped |
| Direct I/O, past the system's cache | none; landed and taken out again |

The first two make new rules: a caller must not change a request's bytes even after its answer, and a handler must not keep a write's.

Direct I/O was our wrong guess. The first profiles had a quarter of all time in finding pages for the cache, and writing past it halved the log's share, from 21% to 10%. Half an hour later
the baseline's share was 8% too. Probably the first runs had paid for the virtual machine's first touch of its memory. Measured again: 18.4, 17.3 and 17.7 ms without it, 18.7, 21.0 and 18.9 with it,
and a first read went from 2.2 ms to 2.7.

A slow member also asked for bytes that it was still hashing. See [relay.md](relay.md).

## The store

The index's tree spent its time following pointers to keys. With each key's first eight bytes in the tree itself, changing it fell from 4.7% of the peers' time (pprof) to 1.8% of everybody's (perf), which is about 2.4% of the peers'.

Every sync is followed by a `stat`, to see that the file is still there. On recent Linux, looking at a file's times makes the next write dirty its inode: in a loop, a write and sync cost 100 to 147 µs with the `stat` and 83 to 97 without.
Asking `statx` for size and inode alone saved only 1.3% of a real write, so we dropped it.

## What the first pass left, at 4 KB

| share | |
|---|---|
| 20% | checking signatures; 4% more to make them |
| 17% | 28 messages through TLS, yamux and TCP |
| 12% | Go's scheduler and its monitor thread |
| 9% | store updates, with stamps |
| 7% | syncs and floors |
| 6% | allocation and collection |
| 3% | finding that a new block is not in the index |

Signatures alone are 0.7 ms, over half of etcd's whole write, and etcd has no TLS and answers a client once where we do fourteen times. We see no way to 0.8 while every member checks every proof.

Not built, each for a gain that we estimated:

- Eight checks at once with AVX-512: about 10%, on some processors, for a second arithmetic in assembly.
- Not checking one's own vote: 2%.
- A filter of known blocks: 2 to 3%, and a bug in it would let a member vote twice.
- Asking only t members to vote: about 12%, but a dead one would then delay every write.

A timer slack of 400 µs took the monitor thread from 6.5% to 4% (three runs each). It would make every timer in the process late, so we left it.

## The second pass

Six cores of the same machine, which was busier still. "Before" is 9809491 and "after" is 88d878b, which has the same hour's other work too. CPU-ms, three runs each.

| | before | after | after, as a multiple of etcd |
|---|---|---|---|
| bench, 4 KB | 2.95, 2.98, 2.74 | 2.27, 2.40, 2.35 | 0.53, 0.55, 0.55; before, 0.42 each time |
| bench, 512 KB | 19.0, 18.6, 16.4 | 15.2, 20.2, 15.8 | 2.00, 1.39, 1.71; before, 1.92, 1.53, 2.20 |
| wide, 4 KB | 13.8, 14.5, 15.1 | 10.7, 11.2, 11.8 | |
| packets, 512 KB (after: a trial of 4a98e4f) | 295, 326, 303 | 184, 203, 175 | |

The multiples at 512 KB show no gain: etcd took 29 to 37 ms in the runs before and 27 to 30 in those after. In the run of 20.2 our throughput fell to a third; we did not find why.

**Wide** is 30 peers at 120 writes and 12 reads a second, so nothing batches. **Packets** is 7 peers at two writes a second, in a network namespace with
1,500-byte packets at 200 Mbit/s. Both count upkeep and stewards, which are most of what is left in the second. Read p99 in wide was 15, 7 and 17 ms before, and 8, 7 and 13 after.
We ran rival binaries *at the same time* on the same cores. That resolves about 3% at 4 KB, where alternating them did not resolve 10.

### A connection with no multiplexer

A writer needs one stream to a member, so yamux gave it only two more goroutines and two more copies. Writes now have [a TCP connection to themselves](../internal/transport/direct), on
libp2p's port and behind the same gate. Relays, QUIC and the other classes stay with libp2p.

| | 4 KB, alternating | 512 KB, side by side | a first write to one member, both ends |
|---|---|---|---|
| libp2p: TLS and yamux | 3.13, 2.93, 2.72 | 20.5, 17.8, 18.5 | 2.6, 2.2, 1.6 |
| TLS alone | 2.98, 2.28, 2.42 | 16.4, 15.9, 18.0 | |
| **TLS's handshake, then our records** | 2.36, 2.30, 2.79 | 16.0, 15.7, 14.7 | 0.69, 0.70, 0.70 |

Most of the gain is from losing yamux; we had expected more of the records. They stay because they say how many bytes are coming, which turned out to matter most.
Loopback delivers 64 KB at once, but a real link wakes the member for every packet or two. With `SO_RCVLOWAT` set to the rest of the record, it wakes twice for 64 KB,
and in *packets* the peers' CPU went from 10, 10 and 10 s to 6, 6 and 5. The benchmark cannot see that at all.

**That was taken out again.** At a round trip of 50 ms, many such connections were left with a receive window of 40 to 80 KB, which is about 8 Mbit/s, and large writes timed out behind each other.
Storing the first blocks of `distant.toml` stalled three times with the option, about every other run, and in none of four runs without. Commit 4a98e4f has the code.

The handshake leaves out Go's default post-quantum key exchange (0.98 ms with it), since blocks are public. The costs: a record layer of our own, of 170 lines; and what a member
leaves unread now waits in the kernel's buffers, not in yamux's window. Large reads (three runs) and repair in a storm (one) gained nothing from such connections, so they have none.

### The monitor thread

In wide, 12% of the profile was Go's monitor thread, which polls every 70 µs for as long as a sync lasts. Side by side, as a share of all CPU:

| | saved |
|---|---|
| Giving up the processor before a sync, by a private entry to the runtime | 2 to 8% |
| A timer slack of 250 µs for the whole process | 3 to 7% |
| 1 ms for the whole process | 14 to 16%, but every timer is late |
| **1 ms for that thread alone** ([`internal/base/sysmon`](../internal/base/sysmon)) | 11 to 15% |

The first added nothing to the last. Only a thread itself may set its slack, and this one runs no Go, so it takes a signal and ten lines of C. Without cgo or on one core nothing is done.
A goroutine in a system call now keeps its processor for up to 2 ms, and threads that the monitor starts inherit the slack. Read p99 was lower in all three of those runs.

### Five votes at once

With AVX-512's 52-bit multiplier each vote gets a lane: five signatures take 26 µs, against 45 to 50 without, and checking fell from 19% of the profile to 14%. The assembly is only the field's
multiplication and addition, fuzzed against `math/big` from the limits of its limbs; the formulas stay in Go. Other processors work as before. 68fa613 also spread a lone signature over four lanes,
which gained nothing, and 54a3050 took that out.

Our wrong guess was inversion. `math/big` took 2.8 µs in a loop, about half of the field's own. In the peers it took 2.6% of the profile against 2.2%, and ac0ffb1 went back. Division
steps of our own took 2.2 µs and a hundred lines, so we did not keep them.

### Small things

- A worker writes its own reply if no other is coming: 2 to 3% in wide.
- Idle workers were woken in turn, so the collector shrank every stack. Waking the latest, and keeping 128, took stack growth from 2.9% of the profile to 0.8%.
- No gain that we could see: BLAKE3 on one goroutine, and `statx` again (1%).

### How far the targets are

The passes that a write of 512 KB cannot avoid, each timed alone on one core, over a block that is in its cache (median of three):

| | make | encrypt | decrypt | BLAKE3 | CRC | loopback TCP | write and sync | all |
|---|---|---|---|---|---|---|---|---|
| times | 1 | 7 | 7 | 8 | 7 | 7 | 7 | |
| ms | 0.16 | 0.70 | 0.62 | 0.79 | 0.17 | 0.43 | 1.37 | 4.2 |

With the 2.3 ms that any write costs, that is 6.5 ms, and four times an etcd of 27 to 30 ms allows 7. So the target needs every pass to run at the speed of the cache,
with 64 writes in flight. In the benchmark the same passes take about twice as long. Our own copying is now 2.5%, and half of that lets a caller reuse its bytes.
AES with 512-bit vectors might save 6 to 9% (estimated), for a cipher in our own assembly; this kernel has no TLS of its own to do it.

At 4 KB the profile is now flat: the store with its lookups and stamps 17%, signatures 19%, streams 13%, scheduler 9%, syncs and floors 7%. We still see no way to 0.8. A goroutine that handles
a batch would save little where there is a batch, since syncs are shared already, and nothing where there is none.

## The third pass

Measured with `lanternlab bench --ops put --duration 3s` on a quiet virtual machine of 32 AMD cores, unless stated. Our usual machine was too busy to resolve 10%, even side by side.

### Why 5.0 ms there and 2.3 here

We blamed the number of cores, and were two thirds right. Held to six cores, the quiet machine took 2.9 and 3.5 ms for the write that takes 5.4 on all 32. We put the rest down to the processor, which has no AVX-512 and checks
votes one by one. With cores to spare, each hand-over between goroutines wakes a thread: there were 44 context switches a write, the nodes' start included, and Go's scheduler was 16% of the profile against 6%.
With `GOMAXPROCS=2` in every process a write cost 3.8 ms, at half the rate. So waking fewer threads could win about a quarter, and no more.

### What we kept

| 4 KB | 32 cores: CPU-ms | writes a second | six cores: CPU-ms | writes a second |
|---|---|---|---|---|
| before (77db251) | 5.38, 5.40 | 4,277, 4,406 | 3.51, 2.85 | 1,549, 1,946 |
| a filter, and a writer that dozes | 5.58, 4.84 | 3,703, 4,826 | 3.06, 2.98 | 1,807, 1,867 |
| and one worker for a batch | 5.34, 4.87 | 4,035, 4,652 | | |
| **and gathering** | 4.86, 4.51 | 3,631, 4,020 | 2.67, 2.73 | 2,093, 2,025 |
| and one thread for all of a peer's batches | 4.22, 4.04 | 3,121, 3,258 | 3.04, 3.00 | 1,780, 1,811 |

The first figures of the later rows come from a spell in which the host held our processors back. On another such machine, in three alternating runs, the filter alone gave 5.05, 5.00 and 4.93 ms, and
all that we kept gave **4.30, 4.13 and 4.47**.

- **A filter** of known blocks, 128 KiB, which the first pass had feared. It is filled from the index at each start and has one other writer; leaving out the filling fails five of the store's tests.
  The store's part in a write went from 28-32 µs to 20-21 (`BenchmarkWrite`, our machine), and opening 52,500 blocks from 13 ms to 31.
- **Dozing.** A writer can do nothing with its first four votes, so they no longer wake it. That took 4 to 6% off the client's CPU.
- **Batches.** A handler can now stop before its sync ([`rpc.Reply`](../internal/wire/rpc/reply.go)), so one worker starts all the writes that arrived together and then finishes them. A sync no longer waits for records later than the caller's own.
- **Gathering.** Batches form only if the writer makes them, so a write behind an unanswered one waits for that answer, 5 ms at most.

**Gathering is a trade.** Where cores are short it gives a tenth more writes. Where they are idle, 64 writers who each wait for their last write get a tenth fewer, and the median goes from 13 ms to 15.
We took it because short cores are when reads suffer. But `peak.toml` at a third of its load was just past saturation both with it and without, at the same CPU, so reads have not been seen to gain.

At a round trip of 50 ms and 200 writes a second from one client, gathering saved a fifth of the CPU but took the median from 106 ms to 113 (our machine, one run). So it is now only for members who have answered within 15 ms,
and the median is 107.5 ms before and after. The figures above are from before that change. With 30 peers, where nothing batches, CPU did not change. With 300 writes a second racing for two blocks, the median rose by 2 to 3 ms.

### What failed

These were trials behind switches, and are not in the history.

| trial | result |
|---|---|
| The stream's reader starts each write itself, with no hand-over | No cheaper on 32 cores (5.14 and 5.29 ms against 5.13 and 5.30), and a tenth slower. We think that nobody polls the network meanwhile. |
| One thread for all of a peer's batches | In the table: cheapest where cores are idle, but slowest, and dearer where they are not. |
| Gathering by the clock, every 5 ms | 4.25 and 4.11 ms against 4.39 and 4.41, but it would slow a few writers on a fast disk several times over. |
| Waking only the next sync's leader, not all who wait | Nothing. |
| 512 KB: hashing and storing on the core that decrypted | 22.0 and 22.4 ms against 23.0 and 24.5; it went with the first row. |
| 512 KB: BLAKE3 on one goroutine | 1 to 1.6 ms worse. |
| 512 KB: direct I/O again | 28.2 and 24.4 ms against 25.8, at 430 writes a second against 590. |
| 512 KB: reusing the writer's copy of the block | 22.7, 21.8 and 23.4 ms against 23.9, 20.8 and 23.8. |

At 512 KB, a quarter of one profile was page faults, nearly all where the benchmark makes its next block: Go gives pages back as the heap falls, and 32 cores then queue for the kernel's locks. We expected
a steady heap to cure that, hence the last row. And a new machine's first run costs 35 to 40 ms, since the host has yet to supply the pages for its cache.

Not built, each for a gain that we estimated from profiles: asking only t members to vote, 5 to 7%, since the other two must still hash and store the bytes; checking a batch's signatures together, 5% with AVX-512 and 1% without;
keeping a proof's leaf in the queue for stamps, 3%; encrypting a large block once for all seven, 6% at 512 KB. Signatures and the store together are still 1.8 ms on that machine, where 0.8 times etcd allows 2.5 for everything.

### A test that batches broke

`TestOnlyTheOwnerPrunesEvenWithTheWholeCohortsHelp` sent four forgeries from one identity, and asked again until each was called invalid. A forger's stream goes unread for 5 s, so its retries arrived together.
They used to be checked side by side, and the test passed if the last was admitted before the first had been charged for. Now the first is checked and the rest are told "busy", which is what the budget
was meant to do, so the test never got its answer. Nothing promises a forger one. Each forgery now has its own sender, and must still be called invalid.
