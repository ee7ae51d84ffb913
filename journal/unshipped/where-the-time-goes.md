# Where the time goes

This entry is from `03c20a60`, and describes that commit. [Little of it ships](../left-behind.md).

**40,000 peers carried a quarter of the peak load while they made 3.5 million lost copies again. But the run is void, and it failed, so there is still no valid read p99 at that size.**
Twelve of its 196 machines were starved, where [our rule](../late-crowds.md) allows nine. As measured, p99 in the repair was 893 ms. Among 4,000 peers a valid run has 133 ms.
Each is **one run**, with blocks of 4 KB and cohorts of 5 of 7. [The first attempt](first-40000.md) collapsed, and led to [five changes](../late-crowds.md).

## What was run

| | 40,000 peers | 4,000 peers |
|---|---|---|
| the product | `46d4fa7c` | `6b3952e8` |
| machines of peers; of stewards; of callers | 164; 4; 28 | 17; 4; 3 |
| reads and writes a second, from 30 s on | 15,000 and 2,000 | 1,500 and 200, and at the end twice that |
| killed in silence; copies lost, with those of leavers | 200; 3,549,152 | 20; 90,120 |
| machines over 70% busy, counting what other tenants took | **12.** Those lost 25 to 52% of their cores to others. The median machine was 47% busy. | none |
| calls began late, at p99 | **22 ms,** where 20 are allowed | 6 ms |
| the lab's verdict | **void, and failed** | passed |
| results | verdict, phases | calls, phases |

Machines have 8 cores, but the stewards of 4,000 had 4. They are 50 ms apart, with packets of 1,500 bytes and no cap on any line. Each one's packets pass through a tunnel that is one thread on the same cores. The stewards of 40,000 got the four quickest machines.
A fifth of the reads are routeless, and the rest go through one gateway on each calling machine. Keys are Zipf 0.99 over five blocks a peer, for reads and writes alike, so the ten busiest blocks draw 23% of the calls among 40,000.
5% rotate in an hour, and 2% lie or withhold from just before the stand-ins are seated. The timers are those that ship, but **stand-ins copy after two minutes, and not ten.** All the runs took 594 core-hours, of which the large one had 539.

### How the large run failed

- **A member of the busiest block's cohort had not caught up three minutes after the load.** Its machine lost 47% to other tenants, and it had fallen behind 20 s into the load, before anybody died. It lacked up to 27,509 revisions. We cannot tell whether it was slow or stuck. No other seat was reported short.
- **The lab reports 492 violations, which came from our stopping it.** The wait for that member used up the budget, so we stopped the run while the last of the 28 callers was still reading back. That cancelled 492 reads, about as many as it runs and queues at once. The checker's sample has 22 of them, and the 20 that it lists all ended within 0.2 s of the signal. Those revisions, and about 36,000 that it had yet to ask for, **were not read back.** The other 99% of 3.98 million were.
- The checker found no other violation in its sample of 616,000 calls, nor did any machine in its own.
- **Live peers were taken for silent:** up to seven at once while the blocks were stored, and up to three during the load.

## The table

Figures are **measured** among 40,000 peers, but for the last column. **Since the run is void, its latencies show where to look, and are no result.** Limits are **calculated**, and take a machine to carry 400 Mbit/s, which is what the callers sent with their tunnels full.
The shares are of the cores of the peers' machines, from a phase's start to its 90%. *Sending* is the tunnel and the interrupts. The lab's manual defines the phases.

| phase | half; 90%; last, s | the limit, and how it is counted | % computing; kernel; sending; disk; stolen; idle | what they waited for | why the last were last | among 4,000 |
|---|---|---|---|---|---|---|
| **The whole job,** from the first start until the last seat of the dead was refilled | **777** | **about 110** for the rows below, with the 40 before the deaths and the 120 of silence on top: 270 | | Timers and pacing, for about 500 s | | 243 |
| **Founding:** peers enrol | 43; 71; 79 | 2: three signatures each, at 0.1 ms, on 7 cores | 3; 4; 2; 0; 4; 87 | The lab, which starts them over 70 s. Each then took 1.4 s. | They were started last. | 10; 13; 13 |
| They hear of their seats, from the first news | 1.1; 3.6; 5.4 | 1: one block of 459,000 seats | 4; 4; 3; 0; 7; 81 | The block, which came 4 s after the last enrolment, and then a heartbeat | Their heartbeats were due last. | 0.5; 0.7; 0.8 |
| They open their seats | 143; 239; 265 | 9: 459,000 seats of 2 KB, from two stewards each, on four lines | 4; 5; 5; 0; 8; 79 | Their turns, which are 6 ms apart. The work took each 0.1 s. | They drew the last turns. | 3; 3; 10 |
| They copy the directory, meanwhile | 147; 243; 274 | 21: 176 GB into 164 machines | the same | The same turns. A copy took 3 s. | The same | 11; 13; 22 |
| **Storing** 3.6 million blocks, by caller | 129; 134; 153, of which 110 are by the schedule | 73: seven copies, 102 GB, out of 28 machines | 28; 20; 11; 3; 11; 28 | The callers' tunnels, which took up to a whole core | Slower machines: the last was 84% busy. | 41; 41; 41 |
| **Noticing the deaths,** in 2,265 cohorts | 41; 43; 43 | 40: the timer | 16; 10; 9; 1; 11; 53 | The timer | The dead's last heartbeats were spread over 5 s. | 40; 42; 42 |
| **Handovers** to stand-ins, from the first such news | 3.1; 5.6; 6.5 | 0.2: four round trips | 24; 14; 13; 1; 11; 38 | The charters, which came over 5 s. A member then took 0.4 s to get its own, and 0.3 s for the rest. | Their charters came last. | 1.0; 2.5; 2.6 |
| **Copying,** from 5 s before the silence ran out | 12; 20; 99 | 7: those 5 s, and 14 GB into 164 machines | 27; 15; 14; 1; 10; 33 | Processors: some task waited for one 47% of the time, and 101 machines were over 70% busy for 10 s. | A starved machine: it had 78% of the last hundredth. | 9; 12; 16 |
| **A read** in the repair: typical; slowest 1%, ms | All: **69; 893.** Routeless: 119; 762. By a gateway: 65; 934. Of the ten busiest blocks: 182; 2,621. Of the others: 66; 332. | 100 if routeless, and 50 by a gateway | | Round trips | See below. 753 of 2.1 million missed, and 0.36% were unconfirmed. | All: **58; 133.** Routeless: 111; 158. None missed. |
| **A write,** the same | 221; 3,047. Of the other blocks: 217; 508. | 150: a round trip to a guide, one for the votes and one to save | | Four round trips | 1,134 of 283,000 missed, all but one on the ten busiest blocks. | 162; 266. None missed. |

**So founding and repair mostly wait for timers. A typical read takes 1.2 to 1.3 times its limit, and a write 1.5. The tail is the busiest blocks, and starved machines.**
Over the whole load 0.3% of the reads missed, and 98% of those were at two callers that lost a third or more to other tenants. Both recovered under load.

The table does not show real seats. These had 6 MB, and one of 2.3 GB takes 12 minutes at 25 Mbit/s (calculated). Nor does it show large blocks, narrow lines, cohorts of 16, or the whole peak.

## The hard cases

| | case | the measurement | what to try |
|---|---|---|---|
| 1 | **A slow member of a busy cohort.** | Members of the busiest, the second and the fifth block sat on machines that lost 40 to 47%, and were behind when the load ended. The ten busiest blocks' typical read took 172 ms even before the repair. On sound machines, the busiest block's load gave 55 ms, and 162 at p99. That the slow members were the cause is inferred. | Replay it with one member starved, and see what reads wait for. Find out why such a member takes minutes to catch up. |
| 2 | **Copying beside a busy block.** | In the 25 s around the copying, reads of damaged blocks took 463 ms and 6.9 s at p99, and 1.8% of all reads were unconfirmed. Reads of all but the ten busiest blocks had a p99 of 180 ms meanwhile, without the caller that was most starved. | Start the copying of 2,000 seats over a minute, and not at once. Here 244 peers share a machine, so this may be the lab's alone. |
| 3 | **A read that crosses a write takes more round trips.** | The busiest block had 150 writes a second. Even on sound machines, its slowest reads wait for newer bytes, and then for those to last. | Fetch the bytes and hand the proof on together. |
| 4 | **Every change of a cohort still costs all peers.** | The peers' machines did 34% of their cores' work before the evictions, and 40 to 46% during them. We took no profile. | Apply a change to the directory without decoding its page. |
| 5 | **Founding is paced at twelve times its limit.** | 260 s of turns, with the machines 79% idle. It happens once, but took over a quarter of the run's budget. | Shorter turns. A steward's tunnel was at 0.7 of a core, so try them there first. |
| 6 | **`status` asks everybody.** | 19 s among 4,000. With `--sample` it took 2.0 s there, and 1.4 to 1.7 s in three tries among 40,000. A silent peer in the sample would add its timeout of 3 s. | Make sampling the default, once a sample can vouch for the rest. |

We did not build a stage of 40,000 agents on one machine. The founding above answered most of its question, but the stewards were paused only among 4,000, and nothing has shown 100,000.

## Our wrong guesses

- **That machines which were 35% busy in the rehearsal had room.** The fleet's mean had, but other tenants took 40 to 50% of a few machines for the whole run. A test of one second beforehand showed only three of the twelve. The next run should watch the machines through the founding, or hold spares.
- **That the start would cost little.** Starting the machines and copying the programs took 89 core-hours, which left no slack for the end.
- **That three minutes to settle were free.** One seat used all of them, at 26 core-hours a minute. The lab should read back while it waits.
- **That a small network would do for the busiest block.** With under 1,000 peers the lab first learns every route, so our first try never began its load.
