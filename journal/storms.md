# The slowest reads in a storm

The project's number is read p99 during a mass repair. All figures here are measured, one run each, on an otherwise idle 32-core virtual machine that
carries 100 peers, 4 stewards and 2,048 readers on 8 sets of connections. [docs/performance.md](../docs/performance.md) has the repeated runs.

## 1. Five seconds, in a calm

The baseline's p99 was 5,046 ms *before any fault*. That is the timeout of one call, so some read was waiting one out, which none should.

The cause was in how a read picks its next source. A member under suspicion gave way to any better one "until that has been asked", and the better one was asked later in the
same pass, so the first one's alarm was left at the far end. If the better one was a withholder, nothing woke the read. It took honest members under suspicion to show this, and there were many:
we marked whoever had not answered when a read returned, and on a busy machine that is everyone in turn.

Now each pass picks the one best source for each claim, and only a member that outlasts all patience is marked.

## 2. The handover was the storm

We had paced the fetching of bytes with care, and left handovers unpaced "because writes are waiting". But a newcomer must check every proof of its seat
before it is ready, and that is the dearest part of a small block's repair. When a tenth of the peers die, every newcomer does so in the same second.

Writes are not in fact waiting for it. The six members who stay have almost nothing to merge, and five of them open the term. So a newcomer to a cohort in
which t members stay now takes over at the pace of repair; any other handover still runs flat out.

| 3,520 reads and 480 writes a second, 158,000 copies lost | flat out (`e0df6fb`) | paced (`6b2d844`) |
|---|---|---|
| p99 before the kill | 137 ms | 36 ms |
| p99 after it | 2,064 ms | 36 ms |
| p99 of damaged blocks | 2,523 ms | 53 ms |
| p99 of the worst 10 s | 2,785 ms | 96 ms |
| writes missed | 1.4% | 0.14% |
| redundancy back after | 21 s | 51 s |

Cuts in CPU landed between the two commits as well, so not all of the gain is pacing's. The calm improved because it is not calm: liars are being evicted, and each eviction is a dozen handovers.
The price is the last row, and that a cohort with two dead and one stalling member cannot write until its newcomers are through.

We did not try giving repair's threads a low priority in the kernel. A Go thread that is kept off the processor holds up its whole process at the next garbage collection.

## 3. What is left

We logged every read that took over 12 ms, with its state when it ended. About two thirds had simply had slow answers from most members, which is the machine: at that load it is 65 to 80% busy, with up to 200 threads
runnable. The rest bunched about eight seconds after the kill, when the charters come. Two guesses about that burst, both acted on without a measurement of their own:

- `Close` carries two charters, too much for a datagram, so each pair of members paid for a TLS handshake. Members now first ask a short question, which one who has heard the news can answer.
- A newcomer's survey made each of six members look up each revision by itself, 6% of all peers' CPU. One scan now answers it.

## 4. Past saturation

At 10,880 operations a second that machine is over its limit, and the first thing to fail was the clients: tens of thousands of calls in progress, each too slow to be of use, with a median of 11 s.
Our first limit, 512 reads and 1,024 writes at once for each `Network`, made it worse for readers: nine writes in ten got in and took the CPU, and over 60% of reads were refused. It is now
256 and 64. A burst may queue for a second; once that has failed, calls are refused after 20 ms.

Writes to the busiest block failed first, outbidding each other. We considered letting members vote below a pending proposal. That would nearly end such failures, but a write could then land below a revision that a
reader had seen before it began, which the checker's `ordered` promise rightly forbids. The narrower rule in `cohort/unsent.go` keeps the promise: order is free only among votes that have not yet left.
That widens the window by only one disk sync, which was not enough for a block with 450 writes a second: see [scale.md](scale.md) for the hold that was added.

## 5. A flood that cost no signature checks

The budgets kept bad proofs from being checked, and we thought that was the end of it. But with 108,000 proofs a second arriving, decrypting, decoding and *refusing* them saturated the machine,
and 29% of reads missed. A peer now leaves a stream unread for 10 ms after each write that it refuses, so the flood waits in the attacker's own buffers.

## 6. Two stalls that were not about load

- After `chaos`, repair stood still for 68 s and then finished at once. The scenario sets one peer's clock back by 90 s, and the pacer's debt moved 90 s into the future with it. Pacing now uses the monotonic clock.
- A round gave up on the silent after 30 ms once t members had spoken. If one of those had said no, and the member needed in its place was 400 ms away, every attempt ended the same way and the write was refused.
  Found by reading, shown by `quorum/patience_test.go`. Patience now doubles with each setback.

## 7. The bad window, again

We suspected patience for the dead. But counting slow reads by the quarter second put one at the kill, and 1,640 of a run's 2,270 in five quarters 7 to 12 s later, when charters came.
A profile of such moments showed the largest part to be newcomers' first batches of proofs. They were paced, but pacing charges afterwards, so every first step ran in the same instant.
A newcomer now rests first, for a random time of up to 2 s if it is busy, and checks 24 proofs at a step in place of 64.

| `storm.toml`, three runs | before (`d7e5549`) | after (`49a004c`, and `993cef3` twice) |
|---|---|---|
| calm p99, ms | 21.5, 10.9, 12.3 | 6.1, 8.4, 7.6 |
| worst 10 s | 49.7, 27.4, 39.4 | 15.9, 15.5, 17.7 |
| redundancy back, s | 73 (97) | 77, 80, 71 |

Cuts in CPU landed between the two as well. What remains is the members who stay, closing old terms and comparing seats, which writes do wait for.

**With 52,500 blocks a peer it was not enough** (`993cef3`, one run, 593,000 copies lost): p99 was 10 ms overall and 21 for damaged blocks, but 75 in the worst 10 s, against a bound of 25.
Redundancy was back in 202 s, and the largest peer had 78 MiB. A profile of a smaller network with such peers showed the processors full for 3 s, with handovers checking proofs far faster than pacing allows.
Two kinds run flat out: a newcomer whose cohort cannot do without it, and one that was still taking over from an evicted liar, and so counts in the next charter as staying. We did not find out which it was.

## 8. Who is refused past saturation

Reads and writes had separate limits, so writes kept their share of the processor while reads were refused. And every lull of 200 ms brought back the queue of one second.
Now, for 2 s after a read has been held up, only four writes run at once; and each refusal lengthens the time for which calls are refused early.

| 15,000 reads and 2,000 writes a second, one run each | reads refused | writes refused | done a second | median refusal, ms |
|---|---|---|---|---|
| 16 writes at once, as soon as a read queues (`49a004c`) | 23% | 6% | 13,500 | 62 to 85 |
| 4, once one has waited 20 ms (`993cef3`) | 15% | 23% | 14,300 | 35 |

No peer passed 42 MiB. An overload's first second still queues, so in these runs of 15 s over a tenth of the refusals came after a second. At 25,500 calls a second (`49a004c`) 11,600 were done, 86% of that commit's best,
but a refusal took 0.9 s at the median. It was the client's own queue: see [overload.md](overload.md).

## 9. Paused and slow members

`paused.toml` and `slow.toml` stop two members of the busiest cohort, or make them a second late, while writers race for blocks of up to 1 MiB. They showed writes of 1.3 and 1.8 s.
With one member outbidding and two silent, a round allowed the silent the time for seven uploads, though a new attempt would have succeeded at once. It no longer does.

Three runs each, on 7 cores of a busy machine: read p99 was 15 to 19 ms with paused members and 12 to 18 with slow ones, and write p99 57, 102 and 500 ms, and 43 to 135.
The 500 is one second and a half in which some 90 writes took up to 0.7 s, for a reason that we did not find. A paused peer that wakes to 20 s of large writes briefly takes up to 132 MiB.
The write of 5.8 s in [relay.md](relay.md) had no rival, so this is not its cause. [Stalled writes](stalls.md#two-old-puzzles) returns to both.

## 10. Who really hurries, and what a small copy costs

At half of saturation the worst 10 s had a p99 of 166 to 459 ms, and section 7 had left two suspects. This time we recorded every sample of every core with its time, and sorted them
by job and by the half second: 43 peers on nine cores, at 1,770 reads and 230 writes a second. Live traffic took 4.3 cores, and repair about 2 more. Four things stood out.

**It was the second suspect.** A newcomer takes 10 to 20 s over a seat, and if another member goes meanwhile, the next charter lists it as staying. It then checked the rest of the seat flat out,
and was counted on by the real newcomer as well. We had been reading from the charter something that the charter does not know.

| how to tell who is behind | |
|---|---|
| A flag that a member sets until it has once been ready | Misses a member that was away for a week, and must be carried from term to term. Not built. |
| Poll the new members until t say that the term is open | Sees liars who stall, too, but starts every needed hurry late. Not built. |
| **Each old member says how many revisions it has** | No state, and no new call. A false count can only make members hurry, as all once did, or leave a cohort waiting for the liar, as its silence could. |

We also thought of letting only as many hurry as the cohort lacks. With a tenth of the peers lying, that would too often be one too few.

**A small block was repaired twice over.** Its proof came by handover. Then all six other members were surveyed for its bytes, one read them, and the newcomer's store was updated again.
Answering surveys was nearly half of what repair cost its sources. Up to 8 KB, bytes now come with their proofs whenever no write is waiting, and the source adds them only out of repair's share.
The price is that small blocks within a seat are no longer fetched scarcest first.

**Reconcile raced the handover,** in both directions: every neighbour that compared itself with a half-filled newcomer walked the whole difference. A seat that is being filled is now left alone.

**Former holders surveyed their whole seat at every sweep** of the grace, which in the public timing is 288 times. Once t members have everything, and none lacks anything, they wait for the grace's end or a new term.

| 43 peers on nine cores of a busy machine, 94,000 copies lost | p99 after the deaths, ms | damaged | repair, s |
|---|---|---|---|
| `77db251`, two runs | 21, 18 | 26, 25 | 38, 39 |
| the first three changes, one run | 12 | 13 | 27 |
| all four, one run while the machine was busier | 24 | 28 | 33 |

So these runs could not settle it. With [the ledger's queue](churn.md#giving-up-on-the-dead-in-turn) as well (`b650793`), on 32 quiet cores, with 7,140 calls a second and 163,000 copies lost, p99 after the deaths was
8.1, 6.3 and 7.1 ms. The worst 10 s had 22, 10 and 16 ms, and now came *before* the deaths, while the liars were being evicted. We did not measure the changes apart.
[docs/performance.md](../docs/performance.md) has the full size.

**Shorter time slices did little.** A thread that wakes on a full machine can wait 3 ms for a batch of proofs to be checked, and recent Linux lets a process ask for shorter slices.
With 0.3 ms for every process, alternating with the runs above, p99 was 7.3, 6.4 and 6.1 ms, and the worst 10 s 21, 9 and 7. That is within what the host's other tenants did to the same runs, so we wrote no code for it.

**Release was left slow on purpose.** A leaver challenges one cohort at a time, at its members' pace, and in a storm can overrun the lab's three minutes. Taking cohorts in turns would cure that,
but would let ten evicted liars use every member's share at once, just when readers can least spare it. We did not measure that cost.

## 11. What the slowest reads wait for

The worst 10 s still missed twice the calm p99 plus 10 ms in two storms of three. So we had each slow read note where its time went, in `storm.toml` cut off at 42 s, on 32 quiet cores.

**It was not the protocol's patience.** In the bad seconds a third of the slowest reads spent most of their time *sending* their seven queries, which takes a tenth of a millisecond of CPU. The client was waiting for a processor.
In a profile from another machine, live traffic kept about 18 cores busy and paced repair 4 more, and for two seconds after the first charters some two dozen hurried handovers took another 5.

**Our wrong guess** was that a peer's two threads were both taken, by a handover and a sync. With six each, the worst two seconds after the deaths had a p99 of 63, 38 and 93 ms, against 45, 11 and 20. The hurried took more at once.

The usual hurried cohort had lost two members while the successor to an evicted liar was still filling. It lacked one member, and three hurried.

| who hurries | verdict |
|---|---|
| All who are behind, as before | Three times the work, and nobody at all if the fifth able member is a liar who will not vote. |
| Nobody: a newcomer takes over one block at a time, when it is written | No burst, but it changes what "ready" means, on which safety rests. Not built. |
| All, on threads of idle priority | Half of the work is under the store's lock, where reads would then wait for a starved thread. Not built. |
| **As many as the cohort lacks, and the rest by turns while writers wait** | Section 10 had turned down the first half for fear of liars. The second half answers that. |

A member needs no new message to see that writers wait: their proposals reach it, and no proof follows. Anyone can fake that, and so hasten work that had to be done anyway.

| three alternating runs | p99 in the worst 2 s after the deaths, ms |
|---|---|
| before (`5ec022f`) | 19 (on a contended host), 25, 24 |
| after | 15, 10, 9 |
| at the built-in storm's 10,880 calls a second: before (`704ab64`) | 676 (contended), 537, 249 |
| after (`e0d44c9`, which has other work on reads and on waiting writes too) | 60, 56, 54 |

**One burst is the lab's own.** Its process stands in for 2,048 readers, and every 14 s it collects its garbage on all cores for 20 to 80 ms. That delays up to 300 reads, half of the hundredth that decides a window of 10 s, and it is the 15 above.
At the higher rate it comes every 9 s, and we take it to be why the two seconds from 8 s on had a p99 of 63 to 870 ms in all six runs.
We left it in, since every earlier figure has it too.
