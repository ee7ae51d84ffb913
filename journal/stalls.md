# Writes that wait for a term

In every storm, one write in a thousand took 5 to 7 s. And after a long partition on real machines, writes went on failing for half a minute.
We logged every round of every slow write, every handover with the state of each source, and every term that the ledger issued.
Figures are measured, in the local timing, on a few cores of a busy machine. "Before" is `704ab64`; "after" has other, unrelated changes too.

## Who the slow writes were

Of three storms of 70 peers, two had no slow write. The third had 50 of over a second, all in the three cohorts that had lost **three members**. No write waited for the dead where five worked.
Such a cohort cannot be helped at once. Its four survivors may include two liars, and its three dead may only be cut off, so it must wait until their leases are surely over: 6.25 s from their last heartbeat.
But it took about 9 s, and 12 if the dead were silent, as a machine that has lost its power is.

| wait | seen | change |
|---|---|---|
| Stewards reported silence after a lease, and the ledger then waited two heartbeats for an outage to show. | 2 s | They report two heartbeats sooner. Nobody is replaced before its lease has ended, and a lone silent peer keeps its seats for as long as before. |
| An incomplete term opened only when every old member had been merged or had timed out. | 3 s; up to 9.3 if one is half merged | It opens when the old term can save no more, and merges meanwhile. |
| A round with four answers waited out its calls to the other three, though they had been replaced. | up to 5 s | It asks those who did answer for a newer charter, four times a second. |
| Each waiting write polled by itself, at last every half second, and all went ahead together. | up to 0.75 s | A client's writes take turns, four times a second at least. Each that ends lets another go. |
| An incomplete term merged all its sources again for each look at the missing. | CPU | One handover goes on asking only the missing. |

    lanternlab run docs/scenarios/three-dead.toml --seed 1

| seeds 1 to 3, alternating | before | after |
|---|---|---|
| killed: write p99.9, s | 9.4, 8.8, 8.8 | 6.1, 6.4, 7.1 |
| paused: write p99.9, s | 11.0, 12.3, 11.3 | 5.8, 6.3, 6.7 |
| killed: read p99, ms | 49, 55, 45 | 10, 11, 15 |
| paused: read p99, ms | 22, 32, 15 | 6, 10, 14 |

**So a storm still has writes of several seconds,** and they are now within a second of what the lease demands. Only a shorter lease, or a larger cohort, would do better.

### Why opening early is safe

An incomplete term vouches for nothing in its gap: such blocks read as unconfirmed and refuse conditional writes, whatever its members have merged. What it must not do is overlap an old term that can still save a write, and that wait is unchanged.

Our first draft also told the ledger at once that the member was ready. But the ledger writes off a gap as soon as the term is ready, if the time for that has come, and would then have cut short the merging of members that were within reach.
So the ledger is told as late as it was. The simulator's judge now runs at the early opening too. With the wait for leases taken out, it found 1,187 violations in 500 seeds.

Members that have crashed used to count only after a whole lease, if any other was missing: two and a half minutes in the public timing. That wait is for twins of theirs that might still run,
so the stewards' word on the old leases now ends it as well. A steward that has just started says that every lease has just begun, so after a power cut everywhere the wait is much as it was.

## After a partition

The lab's partitions act on calls, and showed no slow recovery. So we put 18 peers and 4 stewards in six network namespaces, with `lanternlab host`, and dropped real packets between two groups of them for 35 s.
Two namespaces were killed and restarted meanwhile, or all six. Clients reached both sides, with 120 reads and 60 writes a second.

**The stewards' own connections did not come back.** With the stewards split two and two, nearly half of the writes failed for over 20 s after the healing, on idle processors, because restarted members could get no new term.
TCP doubles its pause after each loss, so by our calculation it tried again 51 s after the cut. CometBFT pings once a minute, and the dead connection kept out a new one. Our own transport gives up after 5 s, but CometBFT does not show its sockets.
Stewards already poll each other, so one now hangs up on a colleague that has missed two polls and sent nothing between.

| three runs each | without that | with it |
|---|---|---|
| from the healing to the last write that failed, s | 23.9, 23.8, 24.8 | 3.7, 3.2, 2.1 |
| writes that failed after the healing | 579, 592, 587 | 147, 114, 69 |
| writes missed in the whole run, of 4,892; the last of the three | 1,907 | 1,382 |

[`partition.sh`](../docs/scenarios/partition.sh) makes the same faults. No test in the suite covers this, since it needs real packets and a long wait.

**With three stewards on one side,** the ledger never stops, and two cores were enough to recover at once, before and after. The changes above cut the writes missed in the whole run from 988 to 527 of 4,892, and from 1,138 to 810 when all six were killed (one run each).

**With all 22 nodes on one core, it is not solved.** A third or more of the writes miss in the 45 s after the healing, before and after. Nearly all are refused because reads are waiting, as they should be on a full machine.
The work is in healing the gaps, moving seats back, and releasing copies; the profile is flat. Each peer keeps repair to a twentieth of its time, but there are 18 of them.
We spread the moves over time (`47f82bb`). That put the misses later and left as many, so it is gone again (`38d71d4`).

We did not see handovers bunch at 9.3 s, as they had on real machines. That is when a half-merged source stops holding up an incomplete term, which it no longer does at all. But we cannot say which source it was.

## Two old puzzles

**The burst of 0.7 s with two members paused** ([storms](storms.md#9-paused-and-slow-members)). We saw such a burst eight seconds after the pause. A cohort that can spare nobody more replaces its silent members, and every change of term closes it for a moment.
Writers then meet again as rivals, with blocks of 1 MiB. The slowest took 0.79 s before and 0.47 after, in one run each.

**The write of 5.8 s** ([relays](relay.md)). We repeated that benchmark for 200 writes of 1 MiB, through 20 Mbit/s with two members silent. The median was 2.7 s, and the slowest 5.4.
Each that took over 4 s was one round of votes, with no retry and no second upload, and only two of the slowest 13 met a TCP timeout. With two silent a write needs all five other uploads, so it waits for the unluckiest flow.

## Leavers

We had blamed release for taking one cohort at a time, and built turns (`a68fe58`, removed in `ab61efa`). The trace showed another cause. After the grace, a former holder offered each page to any member that lacked it,
even a newcomer in the middle of a paced handover, and waited for that newcomer's share. Now it does so only if fewer than t others have the copy. The rule of [release](release.md) is unchanged.

| `leaver.toml`: seconds to release about 10,000 copies, after the grace | its seats went to many peers | all to one newcomer |
|---|---|---|
| before | 11.5 | |
| cohorts in turn | | 44 |
| no needless offers | 13.2 | 18.6 |
| both | 10.9, 10.5 | |

Each figure is one run, and chance decides the column. We have not repeated the storm of 200 peers in which leavers overran.

## Not done

- **A cohort that loses two while a newcomer is still taking over** may have too few left of the old term for the newcomer to finish. It waits about 5 s, until the ledger misses one of the two (`newcomer.toml`, with "kill").
- **A peer whose stewards disagree waits for the last of them,** up to half a lease if that one is dead. We cut that short, and a new test showed that a quick liar could then cost it its lease. We had not seen the wait in any trace, so we dropped the change.
- **A stalling source can hold a paced handover for 6 s,** once. That is now tested, and ends as soon as writes need the member.
