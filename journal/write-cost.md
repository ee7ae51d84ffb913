# What a write costs

**What ships.** The writer sends a small block to all seven members, and a larger one [to all](whole-copies.md) or [once](upload-once.md), as its line allows. Each member checks every signature with [a library](signatures.md), and shares its syncs among concurrent writes.
A Bloom filter tells the store that a block is new. No write waits for another in order to save processor time.
Both [guards on the cost of writes](earlier-figures.md#the-guards-at-d167b8e) are missed: that for small ones because of [what we deleted](#what-the-deletions-cost), and that for large ones because they are [uploaded once](#what-uploading-once-costs).

We built four more things to make writes cheaper, and have deleted them all.

| deleted | what it had gained | its last commit |
|---|---|---|
| [Signature tables, and assembly](signatures.md) | A write of 4 KB fell from 4.68 CPU-ms to 3.45. | `b211f1e` |
| [A signal handler in C that slowed Go's monitor thread](#the-monitor-thread) | 11 to 15% of a lightly loaded network's time | `623dfb6` |
| [Gathering writes into batches](#gathering-writes) | a tenth more writes where cores were short | `d341fea` |
| [Our own record layer after TLS's handshake](write-connection.md) | little that we could resolve | `a5508b7` |

All figures are measured, on commits up to `753a175`, unless others are named. Identical runs on our shared machine differed by up to 60%, so we judged small changes by their share of a profile, or ran the rivals side by side.

## The problem

We aimed at 0.8 times etcd's writes for each second of processor time at 4 KB, and at 4 times at 512 KB. [The baseline](baseline.md) reached 0.25 and 0.73.

**Both aims were missed.** With everything on this page, `82a2579` reached 0.48 and 1.36 on 32 cores. The deletions [give back](#what-the-deletions-cost) most or all of the gain at 4 KB.

## Why they cannot be met

A write is 47 checks of signatures, 28 messages and two syncs at each member. On 32 cores, signatures and the store alone took 1.8 ms, where 0.8 times etcd allows 2.5 for everything.
We see no way there while every member checks every proof.

At 512 KB we timed each pass over the bytes that a write cannot avoid, alone, on a block that was in the processor's cache.

| | make | encrypt | decrypt | BLAKE3 | CRC | loopback TCP | write and sync | all |
|---|---|---|---|---|---|---|---|---|
| times | 1 | 7 | 7 | 8 | 7 | 7 | 7 | |
| ms | 0.16 | 0.70 | 0.62 | 0.79 | 0.17 | 0.43 | 1.37 | 4.2 |

With the 2.3 ms that any write cost on that machine, this is 6.5 ms, and the aim allows 7. In the benchmark the same passes took about twice as long.

## What we kept

| change | what it gave |
|---|---|
| The seven requests borrow one block, where each had its own copy. | about 12% at 512 KB |
| A write arrives in a reused buffer. | about 9% at 512 KB |
| The index's tree holds each key's first eight bytes, and so follows fewer pointers. | Changing it fell from 4.7% of the peers' time to about 2.4%. |
| A Bloom filter of 128 KiB knows which blocks the store has. | The store's part in a write fell from 28–32 µs to 20–21. Opening 52,500 blocks rose from 13 ms to 31. |

The first two make rules: a caller must not change a request's bytes, even after the answer, and a handler must not keep them.

## What we deleted

### The monitor thread

Among 30 lightly loaded peers, 12% of the profile was the Go runtime's monitor thread, which polls every 70 µs for as long as a sync lasts.

| option, side by side | share of all processor time saved |
|---|---|
| Give up the processor before a sync, by a private entry to the runtime | 2 to 8% |
| Let all of the process's timers be 250 µs late | 3 to 7% |
| Let them be 1 ms late | 14 to 16% |
| Let only that thread's timers be 1 ms late | 11 to 15% |

We took the last, as the package `sysmon`. Only a thread itself can set its slack, and this one runs no Go, so it took a signal handler written in C.
That rested on details of the runtime that any release may change, and let a goroutine in a system call keep its processor for up to 2 ms. It saved a share of a load that is tiny at a real peer, which votes about once a second. `ac38866` removed it.

### Gathering writes

With cores to spare, every hand-over between goroutines wakes a thread, and there were 44 context switches for a write. So a writer held a write behind an unanswered one, for 5 ms at most, and the member gave all that arrived together to one worker.

| 4 KB | 32 cores: CPU-ms | writes a second | six cores: CPU-ms | writes a second |
|---|---|---|---|---|
| before (`77db251`) | 5.38, 5.40 | 4,277, 4,406 | 3.51, 2.85 | 1,549, 1,946 |
| the Bloom filter, and a writer that [dozes](read-cost.md#dozing-and-why-it-went) | 5.58, 4.84 | 3,703, 4,826 | 3.06, 2.98 | 1,807, 1,867 |
| and one worker for a batch | 5.34, 4.87 | 4,035, 4,652 | | |
| and gathering, which we shipped | 4.86, 4.51 | 3,631, 4,020 | 2.67, 2.73 | 2,093, 2,025 |
| and one thread for all of a peer's batches | 4.22, 4.04 | 3,121, 3,258 | 3.04, 3.00 | 1,780, 1,811 |

The first figures of the later rows are from a spell in which the host held our processors back. Gathering gave a tenth more writes where cores were short, and a tenth fewer where they were idle. We took it because short cores are when reads suffer, but never saw reads gain.
Among 30 peers, where nothing batches, it saved nothing. At a round trip of 50 ms it raised the median write from 106 ms to 113, so we confined it to members within 15 ms.

So it helped only a benchmark on loopback, and for that every handler of a write was split in two at its sync. `a5508b7` removed it, and handlers are plain functions again.

## What the deletions cost

On loopback, a write of 4 KB now costs over twice the processor time that it did. We alternated these commits on four cores of a very busy machine with AVX-512, by `lanternlab bench --ops put --sizes 4096 --duration 3s --put-mib 64`.

| commit | what had just gone | CPU-ms a write, in three runs |
|---|---|---|
| `b211f1e` | nothing yet | 1.69, 1.48, 2.50 |
| `623dfb6` | the signature tables | 2.54, 2.61, 2.67 |
| `ac38866` | the signal handler | 2.62, 3.94, 3.19 |
| `d341fea` | [`pulse`](idle-peer.md) | 2.45, 2.71, 3.46 |
| `a5508b7` | gathering | 2.79, 2.84, 3.54 |
| `94f9e86` | the record layer | 3.50, 2.93, 3.43 |
| `61b6760` | dozing; it also has [new queues](../docs/design.md#load) and much else | 3.29, 3.77, 3.66 |

Only the first step, of about 1 ms, stands clear of the noise. The others add about as much again between them. In an earlier set of three, `753a175` took 1.53, 1.47 and 1.89 ms, and `61b6760` took 3.56, 3.82 and 2.69.

We accept that. The time is shared by seven members and the writer, so at about one vote a second a member spends under a thousandth of a core on writes (calculated). It does halve the writes that one saturated machine can take.

At `d167b8e` a write of 4 KB reaches 0.34 times etcd's, against a guard of 0.4, just as at `75ff442`. So sending its rounds by datagram cost nothing that we can see.
In a profile on 32 cores, signatures were a third of the peers' time, the scheduler and its monitor thread 15%, sending replies 15%, and the store with its syncs 17%. We found no work there that is done twice.

## What uploading once costs

A write of 512 KB took 47 CPU-ms at `75ff442` and takes 71 at `d167b8e` (medians of three on 32 cores of a contended host). That is 0.70 times etcd's, against a guard of 1.0. On three cores it was 17 against 28, in one run each, before the change below.

The same seven copies cross the network as before, but they used to be seven messages, all encrypted from one buffer by one process. They are now 56 pieces, of which 48 must be asked for, beside seven signed drafts and the orders to gather.
Each piece is queued, copied into a frame, written as five TLS records and checked by itself. A member also keeps the pieces in memory for five seconds, for slower fellows, so it cannot reuse a few warm buffers.
Sending pieces and replies is a fifth of the peers' time, receiving them a seventh, and the store an eighth.

We removed the one plain waste. A member allocated each gathered piece twice, as a reply and again as part of the draft, and those two were three quarters of all that it allocated.
Since `d167b8e` it keeps the replies, and joins them in a reused buffer when it votes. In alternating runs on seven busy cores, a write took 27.1, 28.4 and 23.4 ms before, and 25.4, 23.6 and 24.2 after, so the gain is within the noise.

## A second try

We then aimed at half of `7df0df12`'s time for 4 KB, and a third for 512 KB. **Both aims were missed.**

In three alternating runs on seven idle cores, a write of 4 KB took 5.6, 5.7 and 5.3 ms against 4.1, 4.2 and 4.1. One of 512 KB took 23.6, 22.1 and 18.7 against 44.3, 29.6 and 27.3. Those figures include every other change since, such as [signed acknowledgements](certificates.md).

| change | what it gave by itself |
|---|---|
| [Whole copies](whole-copies.md) | 36.8 to 27.9 ms at 512 KB, in one pair of runs on three busy cores |
| A member reuses the memory of those, and frees it at the proof. | Copying fell from 10.4% of the peers' profile to 3.8%, and the collector from 4.7% to 2.4%. |
| A batch of TLS records leaves in one system call. | System calls fell from 38% of the writer's profile to 33%. We had hoped for more. |
| Near members get the bytes with the proposal. | 27.8 and 25.6 ms to 21.2 and 24.2, when forced. Under saturation about half of the writes take that way, since round trips then look long. |
| Not kept: concurrent checks of signatures join in one of the library's batches (`096d721b`, `XA=1`). | Checking fell from 32 and 34% of the peers' profile to 25 and 27%, but a write of 4 KB took 6.8 and 8.8 ms against 6.9 and 5.9. |
| Not kept: every round goes by stream (the same commit, `XC=1`). | 5.7 and 6.5 ms against the same, which is within the noise |

Signatures are still two fifths of a small write. If they cost nothing it would take about 0.75 of `7df0df12`'s time (calculated), so the aim also needs fewer messages and records, as from votes on whole batches. That changes the proof's format.
In a profile of the peers at `fe9c05a0`, checking a proof's five votes took 27%, checking the writer's signature 7%, and signing 5%. We found nothing that is checked twice. Of the signing, 3% was for the acknowledgement, and to keep the certificate took another 6%.
A large write is now mostly passes over its bytes: the kernel's copies, AES, BLAKE3 and the CRC, at each of seven members. With 64 writes under way none of them finds the bytes in the processor's cache.

## A third try

A write of 4 KB had come to cost 28% more than at `7df0df12`. We profiled both on ten cores, and scaled each profile by its time for checking proofs, which has not changed. **The rise is mostly the certificate, and we won back only about 4%.**

| in one write | `7df0df12` | now | the least for these rules |
|---|---|---|---|
| signatures made | 8 | 15 | 11, if only five members signed |
| signatures checked | 48 | 53, in 16 calls | 47, if nobody checked its own |
| messages | 28 | 42 | 35, if a certificate had no answer |
| syncs, before any are shared | 15 | 15 | 15 |

Those are counted from the code. Nothing is checked twice, and each proof and certificate is already one batch.
The peers took 23% more: 7 points for keeping the certificate, 7 for sending replies, and 3 for signing the acknowledgement. The writer took 55% more: 16 points for checking the acknowledgements, and about 17 for sending and receiving.

Identical runs differed by a factor of two on our busy machine, so rivals ran at the same time on the same cores. A figure is one pair's ratio of processor time for a write, after to before.

| change | what it gave by itself |
|---|---|
| On a stream, a certificate and its answer wait up to 10 ms to share a system call with the next frame. | At 4 KB: 0.93, 0.99, 0.95, 0.99 |
| A writer whose stream is busy with short calls sends certificates there, and not by datagram. | Against the row above: 0.90, 0.94. The limit to short calls came later. |
| The store scans a block in order before it takes the CRC. | The CRC fell from 8.1% of the peers' profile at 512 KB to 3.7%, with the scan. |
| A request's buffer grows in steps that end at its length. | Copying fell from 6.9% of that profile to 5.6%. |
| Not kept: the same scan before BLAKE3 | At 512 KB: 1.02, 1.00, 0.96 |

| all four together | ten cores | three cores |
|---|---|---|
| 4 KB | 0.99, 1.01, 0.95, 0.93, 0.99, 0.96, 0.96, 0.92 | 1.12, 1.02, 1.01, 1.00, 0.94 |
| 512 KB | 1.03, 1.00, 0.98, 1.03, 0.89, 1.15, 0.98, 0.94 | 0.76, 1.00, 1.08, 0.84, 0.92 |

So small writes gain only where cores are to spare, and the gain of large ones is clear in the profile alone. A sixth pair on three cores gave no figures, since the new version had a write refused as busy while it was being set up. Both versions had such refusals there.

The CRC of 512 KB takes 0.05 ms in the processor's cache, and 0.3 to 0.5 ms outside it, where a plain copy takes 0.1 to 0.2. With the scan it takes 0.13.

We did not let a member skip its own vote in a proof. That would save about 2% (calculated), and give the verifier a way to pass a signature unchecked.

## What failed

| trial | result |
|---|---|
| The stream's reader starts each write itself. | It cost 5.14 and 5.29 ms against 5.13 and 5.30, and was a tenth slower. |
| Writes are gathered by the clock, every 5 ms. | It cost 4.25 and 4.11 ms against 4.39 and 4.41, but would slow a few writers on a fast disk several times over. |
| The writer reuses its copy of a block of 512 KB. | It cost 22.7, 21.8 and 23.4 ms against 23.9, 20.8 and 23.8. |
| The check that the log's file is still there asks for less. | It saved 1.3%, and we dropped it. |

We did not build asking only t members to vote. We estimated 5 to 7% for it, and one dead member would then delay every write.

## Our wrong guesses

- **That direct I/O would pay.** The first profiles spent a quarter of all time finding pages for the system's cache, and writing past it took the log's share from 21% to 10%. Half an hour later the baseline's share was 8% too.
  The first runs had probably paid for the virtual machine's first touch of its memory. Measured again, a write cost 18.4, 17.3 and 17.7 ms without it, and 18.7, 21.0 and 18.9 with it.
- **That a Bloom filter was too dangerous,** since a bug in it would let a member vote twice. It is filled at each start and has one other writer, and leaving out the filling fails five of the store's tests.
- **That this was the cost to beat.** We tuned seven saturated peers on loopback, which is a network that no user has. A real writer waits for [its uplink](upload-once.md), three round trips and two syncs.
