# The first run of 40,000 peers

This entry is from `03c20a60`, and describes that commit. [Little of it ships](../left-behind.md).

[A later run](where-the-time-goes.md) has today's table. The scenarios were `time-4000.toml` and `time-40000.toml` as of `33e36b3b`.

**A network of 40,000 peers was founded, and replaced 200 silent dead within 15 s of giving them up. But the main job failed: its readers collapsed at a fifth of the peak load, so there is no valid read p99 during that repair.**
A rehearsal with 4,000 peers has one, of 137 ms. Neither run gave a wrong answer. Each is **one run**, of the product at `d2ee8242`, and every block has 4 KB. The larger also had the lab's changes `ae725468` and `f1aa99f4`.

## The question

**Among 40,000 peers that are 50 ms apart, with liars, rotation and 200 silent deaths: how long does each phase of the main job take, beside the least that the hardware needs, and what do the machines do or wait for meanwhile?**

One machine cannot tell. A peer under a quarter of the peak load takes about 0.8% of a core, so 32 cores hold about 2,000 beside their readers. The costs that we suspect appear only at full size:
a directory of 4.4 MB that every peer copies and saves, 8,500 heartbeats a second at each steward, and one ledger that paces every change of a cohort.

The plan was a rehearsal with 4,000 peers, and then one attempt at 40,000, in 400 core-hours together. They took 41 and 331.

## What was run

| | 40,000 peers | 4,000 peers |
|---|---|---|
| machines of peers; of stewards; of callers | 118; 4; 24 | 12; 4; 3 |
| routeless reads and writes a second | 12,000 and 1,600: a fifth of the peak | 1,500 and 200: a quarter of the peak for each peer, and in the last minute up to half |
| timers | those that ship, but **three minutes of silence, not ten** | those that ship |
| killed in silence | 200 | 20; the stewards were also paused for 3 s |
| starved? | **Yes.** Other tenants took 15% of the peers' cores, and over half of some machines'. Before the deaths, 36 of the 118 were over 70% busy, counting that, and later 111. By a rule of 70%, the run's latencies are void. | One caller lost up to 29% in the first two minutes. All three were starved in the last minute, on purpose, and so 3.6% of the whole run's reads missed. |
| the lab's verdict | **failed.** No violation, but we stopped the callers, so **nothing was read back** | passed, and every saved revision was read back |
| results | calls, phases | calls, phases |

Cohorts are 5 of 7, keys are Zipf 0.99, and there are ten blocks for each peer. 5% rotate in an hour. 2% lie or withhold from the start, and 2% more from 20 s before the repair.
Virtual machines have 8 cores, but the stewards of 4,000 had 4. A steward of 40,000 could use 7, and used 2. Packets have 1,500 bytes, no line is capped, and each machine's packets pass through a tunnel that is one thread on the same cores.
The machines differed in speed by up to two times, once we had dropped four slow ones of 150. The lab's manual defines the phases.

## The table

Figures are **measured** among 40,000 peers, but for the last column. Limits are **calculated**, and take a machine to carry 300 Mbit/s, which is about the most that we saw one send.
The shares are of the cores of the peers' machines, from a phase's start to its 90%. *Sending* is the tunnel, the interrupts and the host's own monitoring. The sockets' own work is in *kernel*, and is 6 to 9% of a peer's profile. *Disk* is idle time with a request open.

| phase | half; 90%; last, s | the limit, and how it is counted | % computing; kernel; sending; disk; stolen; idle | what they waited for | why the last were last | among 4,000 |
|---|---|---|---|---|---|---|
| **The whole job,** from the first start until the last seat was refilled | **736** | **about 60** for the rows below, with the 30 of calm and the 180 of silence on top: 270 | | Timers and pacing, for about 500 s | | 742, with 600 of silence |
| **Founding:** peers enrol | 44; 72; 80 | 2: three signatures each, at 0.1 ms, on 7 cores | 4; 5; 3; 0; 9; 79 | The lab, which starts them over 70 s. Each then took 1.7 s. | They were started last. | 9; 12; 13 |
| They hear of their seats, from the last enrolment | 18; 19; 22 | 1: one block of 459,000 seats, at an assumed 10 µs each on 7 cores | 5; 6; 4; 0; 14; 71 | One block, which took the stewards 8 to 12 s, and then stewards who were swamped by dials | Their heartbeats were not answered sooner. | 1; 1; 2 |
| They open their seats, from the first news of them | 162; 257; 496, and 7 were never seen to | 12: 459,000 seats of 2 KB, from two stewards each, on four lines | 7; 8; 6; 0; 16; 63 | Their turns, which are 6 ms apart. The work took each 0.2 s. | They drew the last turns. 99% were done at 280 s; we did not trace the rest. | 2; 3; 9 |
| They copy the directory, meanwhile | 166; 261; 427 | 40: 176 GB into 118 machines | the same | The same turns. A copy took 2 s, and at p99 235 s. | Slower machines: two had 36 of the last 40. | 16; 22; 33 |
| **Storing** 400,000 blocks, by caller | 86; 97; 107 | 19: seven copies and proofs, 17 GB, out of 24 machines | 21; 16; 9; 2; 15; 39 | Round trips: 128 writes at a time, of five each. The median caller had stored 99% after 54 s. | Waiting for others: three machines of peers stalled, up to 183 peers were taken for silent, and 842 tries missed. The last caller lost 64% to other tenants. | 32; 32; 32 |
| **Calm** | 30, by the schedule | | 25; 14; 10; 0; 15; 36. The callers: 38; 17; 11; 0; 16; 18 | Processors: some task waited for one 42% of the time. | **Half of the callers collapsed.** | 40 |
| **Noticing the deaths,** in 2,263 cohorts | 181; 183; 185 | 180: the timer. A steward takes a peer for silent after 10. | 31; 16; 11; 1; 13; 29 | The timer. Meanwhile 800 liars were evicted, ten a second, and the other callers collapsed. | The dead's last heartbeats were spread over 5 s. | 599; 601; 603 |
| **Handovers,** from the first such news | 7.0; 10.4; 15.2 | 0.2: four round trips | 29; 17; 11; 1; 13; 30 | The charters, which came over 5 s. Then the stewards: a member took 1.7 s to get its charter, and 5.7 at p90. The rest took 0.3 s. | Stewards refused them as busy: the last 1% waited 5 s for charters. | 2.1; 3.9; 6.1 |
| **Copying,** from the same time | 6.2; 10.3; 24.7, and one was never seen to | 0.25: one round trip more, for about seven blocks a seat | the same | The new member's own handover. The bytes then took the last tenth 0.2 s. | Slower machines: the last 1% were on ones 88% busy, and 44% of them on one. | 4.3; not known; 9, by the lab's census |
| **A read,** typical; slowest 1%, ms | All callers: **miss; miss**, since 71% missed. In the calm: 141; miss. The twelve callers that outlasted the calm, in it: **137; 680**, with none missed and 4% unconfirmed. | 100: a round trip to a guide, and one to the members | Among 4,000, of 108 ms: 4 computing, 50 for the route, 52 for the heads and the bytes | Two round trips | Processors, for 97% of the misses. The unconfirmed were nearly all of the busiest blocks. | Before the last minute: **108; 303**, or 106; 141 without the starved caller. In the repair: **108; 137**. None missed. |
| **A write,** the same | All callers: **miss; miss**, since 78% missed. Those twelve, in the calm: **315; miss**, since 1.3% missed. | 150: a round trip to a guide, one for the votes and one to save | Among 4,000, of 256 ms: 3 computing, 98 for the route, 53 for the permit, 52 for votes, 52 to save | Five round trips | Processors, for 92% of the misses. Those of the twelve were of the busiest blocks. | 256; 647, or 256; 287. In the repair: 258; 287. None missed. |

**So founding and repair mostly wait, for timers and for the stewards. A typical read takes 1.1 times its limit among 4,000 and 1.4 among 40,000, and a write 1.7 and 2.1. But once a processor runs short, calls collapse.** The disks were never the limit, but these sync in under a millisecond.

What the table does not show:

- **Real seats.** These had about 30 KB. One of 2.3 GB takes 12 minutes at 25 Mbit/s (calculated), which would dwarf every other step of the repair. Nor does it show large blocks or narrow lines.
- **Repair under the planned load.** We stopped 16 collapsed callers at 68 s of the load, to see whether the other eight would then recover. They did not, and ran to the end. So the repair met a flood of questions, and few reads that succeeded.
- 306 of the 2,263 cohorts were refilled before the silence had run out, and count as done at the start. A new member can have its bytes before the fifth member is ready, so copying can end before the handover.
- Two faults of the measurement. In the phases' files, the step `saving routes` includes `copying proofs`, since the lab watched for the wrong request. And among 4,000 it looked too seldom at a stand-in that had waited for minutes, so the tail of `copying` there is up to a minute late.
  The callers' own counters mean nothing once they have collapsed.

## Why the callers collapsed

**The lab set it off and kept it going. The client made it steep, and sent the excess to the stewards.**

1. **The lab left too little room.** A caller runs 500 new clients a second in one process. A read costs it about 5 ms and the tunnel 2 more, so a sound caller was 50 to 67% busy. In the rehearsal, callers collapsed between 1.67 and 2 times that load. Here, other tenants took up to 43% of a caller.
   The four that lost 35% or more collapsed within 8 s. The five that lost 5% or less lasted 54 s or more. Between those, chance seems to have decided.
2. **A late read does more work.** When its five guides are overdue, a search asks ten more, then twenty, and so on through the 32 seeds, the four stewards and every peer that it remembers. Each needs a new key.
   The slowest reads of the rehearsal asked the way 100 times, where a sound one asks 12. A client that hears nothing also dials. A collapsed caller sent up to twice the packets, and dialled over 1,000 times a second, for a tenth of the answers.
3. **Nothing damps that.** The retry budget and the limit on concurrency are each client's own, so a new client has all of both. The lab starts every read when it is due, up to 50,000 at once, and ran out of files at 20,000. No caller recovered under load, and in the rehearsal they needed 48 to 81 s after it.
4. **The other twelve followed between 40 and 69 s,** just after the evictions began. Those took the peers' machines from 36 over 70% busy to 111, so guides answered later, and step 2 did the rest. That link is inferred from the timing.

Real readers do not share a processor, so the loop through the caller is the lab's alone. **But step 2 is the product's, and whatever makes guides late for everybody will set it off.** Each steward received 9,200 packets a second before the load, and 41,000 at 80 s, from only 24 machines.
The stewards then shed work: peers logged 48,000 handovers held up by a busy steward, and 15,000 refused batches of stamps. They still served 8,100 heartbeats a second or more.

The next large run should give a caller at most 250 routeless reads a second, or have most reads come from long-lived clients. A caller that falls behind should count its due reads as misses without starting them. The run should evict its first liars before the clock starts.
And it should begin at a low load and rise, so that a collapse at the end leaves figures for the rest.

## The hard cases

They are ranked by how much they stand in the way of the main job at full size.

| | case | the measurement | what to try |
|---|---|---|---|
| 1 | **Late readers multiply their load, and aim it at 36 nodes.** | As above. A sound read of 4 KB already makes 35 requests, of which 16 guess at pieces that do not exist. A new client sends each twice, so it costs about 75 packets and 55 KB received. | Bound a search. Keep the stewards out of it while any peer is known, or serve strangers' questions apart. Have guides say how large the block is. |
| 2 | **Every change of a cohort costs all 40,000 peers.** | While liars were evicted, following, serving and saving the directory took 30% of a peer's processor time, against 7% in the calm and 2% among 4,000. Each handover saves all 4.4 MB: the repair wrote about 55 GB to move under 0.1, and the whole load 593 GB. | Save routes apart from the directory. Apply a change without decoding its page. Follow the directory more seldom. |
| 3 | **Every handover waits for a steward.** | The charter took 0.1 s among 4,000, and 1.7 s (5.7 at p90) here, with stewards 58% busy and their tunnels at 80% of a core. Readers' floods are in that figure. | Let members pass the charter on, since it proves itself. Serve handovers before strangers. |
| 4 | **A stall of the stewards brings every peer's dial.** | The founding block drew 41,000 to 51,000 connections to each steward. Heartbeats were short for 45 s, and 3,443 live peers were taken for silent. Among 4,000, a pause of 3 s drew 1,400 to 1,800 each, and 267 were taken for silent. Both passed by themselves. | Silent stewards should be no sign of a blocked line. A steward should not blame peers whose heartbeats it has shed. |
| 5 | **The busiest block.** | It drew 7% of the calls: 840 reads and 110 writes a second. From 10 to 30 s, the sound callers had 5.7% of reads unconfirmed and 1.9% of writes missed. In the checker's sample, which lacks the busiest blocks, that was 0.6% and none. The real one gets 2,700 reads. | Cache small blocks, and batch their heads. |
| 6 | **Repair is a timer.** | 600 of the 607 s among 4,000. With real seats it would be 10 minutes of 22 (calculated). | Seat a stand-in within a minute. |
| 7 | **A write takes five round trips, where three would do.** | 256 ms against 150 | Get the charter and the permit with the guide's answer. |
| 8 | **Peers cost much when they do little.** | Among 4,000, they took 29 cores for 1,700 calls a second, and 14 while the lab only read back. Go's scheduler is 15 to 30% of a peer's profile. With over 300 peers on a virtual machine, a wake-up may cost more than at home. | Fewer timers, and fewer goroutines woken for a packet. |
| 9 | **Founding is paced at six times its limit.** | 260 s of turns, with the machines 63% idle. It happens once. | Shorter turns, once case 4 is mended. |

## Our wrong guesses

- **That the directory would sink the founding.** We expected 8,000 peers to copy it within 15 s. Its 190 GB passed evenly, at 46 Mbit/s a machine.
- **That callers which were 55% busy in the rehearsal had room.** The larger fleet lost far more to other tenants, and the rehearsal had shown how narrow the margin was.
- **That stopping the collapsed callers would save the rest.** Those were already going.
- **That the lab's warm-up was harmless.** Once out of time it went on sending requests, and flooded the rehearsal's tunnels for 20 s before the load. That was mended for the second run, which also stored its first blocks 128 at a time, and not 512.
