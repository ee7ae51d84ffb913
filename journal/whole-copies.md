# Whole copies from a writer with a fast line

**What ships.** A writer measures its own line. If that has room, it sends every member a whole copy, now [in the turn that the member gives](turns.md), and the proposal follows without waiting for the bytes. Otherwise it [uploads once](upload-once.md). [The design](../docs/design.md#uploading-once) has the rules.

## The problem

Members who passed pieces to each other used 35% of all uplink bytes in `town`, which readers need, and took 496 of a large write's 827 ms. The lab's writers have a gigabit, and left it idle.

## What we tried

These are median writes in ms, and the share of writes missed. Each is **one run** of 30 or 36 s on real packets, with a tenth of the peers killed at 4 s. Seeds differ between rows, and seats matter much, above all in `world`. A dagger marks a run whose delay line was late.

| | peers | `town` | `home` | `world` | large writes that began by relay |
|---|---|---|---|---|---|
| `7df0df12`, medians of full runs | 60 | 680 | 2,458 | 2,818; 8% | all |
| 1. Whole copies if the line would carry those of all the uploads under way | 60 | 307 | 1,407† | 1,229; 4% | 70% in `home`, with 16 peers |
| 2. The same, with a send window that allows 40 ms of queue (`2f2f9f2f`, not kept) | 60 | 538† | 3,940† | the run failed | |
| 3. As 1, but by a queue that drains at the best rate; drafts overtake bytes | 60 | 299; none | 1,376; 4% | 2,195; 25% | none, 27% and 43% |
| 4. And a slow member gets one copy at a time | 60 | | | 2,556; 15% | 47% |
| 5. And a burst may queue for 4 s | 30 | | 803; none | 827; 1% | none |
| 6. And a block of 64 KB may go with its proposal, which **ships** | 30 | | | 786; 4% | none |
| The same | 60 | **299; none** | **1,163; 1.6%** | **1,425; 14%** | none |

The aims were 350, 1,200 and 1,000, with at most 2% missed, so **`world` misses both of its aims.** Reading and the datagram layer changed between the rows too. In `town`, 6 took the median write of 64 KB from 181 ms to 131.

**The hard part is to learn that a line is fast.** One upload moves no faster than its members' lines, so a gigabit looked like 65 to 110 Mbit/s in `home` and `world`, which is about what each writer offers there.
In 1, uploads that waited for slow members counted as load on the writer's line, so it relayed, which made them slower still. In 3 and 4 it never sent enough at once to learn better.
So a line that has lately had room may now take a long queue for ten seconds. A writer with a large file would lose by that, and says so with `PutOptions.Bulk`.

**A slow member must not be sent more than it takes in.** In 3, copies waited 17 to 25 s at the 90th centile for members with 8 Mbit/s, who thus worked for writers that had given up. [We had met that before](upload-once.md#what-failed).
A writer now holds a copy back until such a member has taken the last, and leaves the member out of the writes that can do without it.

**We do not pace the stream itself.** Row 2 tried that. With a queue of 50 ms that readers share, any loss or reply made the window shrink. All these runs had the kernel's BBR, which paces by itself. CUBIC was not measured, and will be slower where packets are lost.

**A proof can overtake a proposal that has the bytes,** since the proof goes by datagram. The member then said that they were missing, and was sent an eighth copy. It now gets one only if it has refused the proposal, or the write has failed without it.

## Why `world` misses

We traced every request of every write in four runs of 36 s with 60 peers on 32 cores (`61d79543`). A write *needs a slow member* if fewer than five of the members that it first asked are alive and have over 8 Mbit/s. Seats are dealt anew in each run, whatever its seed.

| run | writes missed | of those that need a slow member | of the others | of those with three members dead | median ms of the others: 4 KB, 64 KB, 512 KB, larger |
|---|---|---|---|---|---|
| as shipped† | 3.0% | 9 of 77 | 4 of 360 | | 391, 616, 1,316, 2,065 |
| as shipped | 2.9% | 2 of 29 | 9 of 389 | 1 of 1 | 448, 776, 1,043, 1,397 |
| with the three trials below† | 2.7% | 10 of 66 | 1 of 369 | 1 of 2 | 455, 685, 1,287, 1,693 |
| with the three trials | 7.4% | 27 of 123 | 1 of 292 | 3 of 4 | 371, 608, 1,196, 1,456 |

- **A write that needs a slow member misses one time in six,** and any other one time in a hundred. A large copy takes such a member 2.6 to 3.8 s at the median, against 0.7 to 0.8 s with 25 Mbit/s. The liars of `world` all vote, so it is the dead and the slow that count.
- **Much of that member's line goes to what could wait.** We looked at the four in each run that had most misses. The writes that needed one came to 0.1 to 0.8 MB/s, which its 0.93 would carry. It was also sent 0.1 to 0.4 MB/s for writes that did not need it, and took in up to 0.2 as a reader or cache, and up to 0.2 by repair.
- **Many of the misses met a term that was not open,** 30 of 68. We have not traced why those handovers took so long.
- **The median is about that of a healthy write of 512 KB.** A copy takes a member with 25 Mbit/s about twice what its line and a round trip allow.

We kept none of the three trials (`fe9c05a0`). They ran together, and two runs cannot show a gain beside the luck of the seats.

| trial | what the trace says of it |
|---|---|
| Writes that wait for a slow member count for less in the client's limit. | A wrong guess. Even without it, nine writes in ten do not queue at all. |
| More rounds go by datagram when a whole copy is ahead of them on the stream. | Also wrong. About nine proposals in ten already did. |
| While writes wait for its line, a member repairs only scarce copies at full pace. | Repair at the members with over five misses took 48 to 97 KB/s, against 34 to 141. It slows repair, and leaves the larger waste. |

The next thing to try is that a member tells all writers, in its answer to a draft, when writes are waiting for its line. Each writer now has to find that out by sending it a copy, every ten seconds.

## What is left

- A new process knows nothing of its line, so its first large write begins by relay, and turns to whole copies only if its first copy shows enough. It also pays two round trips to dial.
- `world` misses its aims, [for these reasons](#why-world-misses). A short run spends over half of its time with the dead still seated, so its share of misses does not compare with a full run's.
- **We do not expect repair to end in `world` while the load lasts,** and made no run that was long enough to see. A member with 8 Mbit/s in a busy cohort is [offered more than its line carries](upload-once.md#in-a-busy-network). No way of sending changes that: it has to lose the seat.
- A large write that fails after its bytes have left is now more often unknown than refused, since its proposal has left too.
- Liars who slow the relay can make a writer spend up to 2 s of its line on further copies, or 4 s in a burst.
