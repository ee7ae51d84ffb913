# Telling a restored backup from a crash

**What ships.** A store has a **mark**, which says how far its log has been synced. The peer notes the mark outside the store, and sends it to the stewards with each heartbeat.
After a start, a peer hands over no term until a quorum of stewards has told it what they remember. A store that falls short of either record takes a new id, and so counts as empty in a handover, though it keeps its copies.
The ledger sees the new id, so a cohort with too many such members [waits neither for a handover nor for a write-off](recovery.md#stores-that-are-gone).

The figures here are from `b1b6fac` or an earlier commit.

## The problem

A member that crashed still has all that it acknowledged, so a handover may rely on it. A member that was restored from a backup looks the same, but has forgotten the end of its term.

We restored four of seven members from copies of their whole folders, with the only other witness of the last write switched off. A new reader then got the earlier revision, marked fresh (measured, one run).
With the check below, reads were unconfirmed until the gap had been reported and written off.

## Who remembers?

A mark beside the store gives away a restored store. But most people would restore the whole folder, so somebody else has to remember.

| who | why, or why not |
|---|---|
| Fellow members | Those who could tell may be the ones who are down, and f liars could disown every honest store after a power cut. |
| The ledger | It would survive anything, but 40,000 marks change with every write. |
| **Each steward, from heartbeats** | Chosen. It costs under 30 bytes a heartbeat, and a restarted peer has to wait for the reply to its first heartbeat anyway. |

The peer goes by the highest mark that an honest steward must have heard, so one liar cannot invent a backup. The price is that a peer that restarts out of the stewards' reach does not count toward a handover.

## A new id, or only a finding?

A peer that knows it has lost acknowledged writes should not count among the t who hand a term over. That costs nothing within f, and costs time beyond it.
In the scenario `lone-holder`, four of a cohort's seven lose their disks.

| one run each, one core, measured | read misses | write misses | violations |
|---|---|---|---|
| the old id | 0 of 3,349 | 0 of 557 | 0 |
| a new id (chosen) | 0 of 3,349 | 39 of 557 | 0 |

With the old id, the same fault with no honest holder left gives stale reads that are marked fresh.

## What failed

Our first version let a backup pass in four more ways.

| a backup passed if | what closed that |
|---|---|
| the stewards had restarted meanwhile | They [save each mark before its lease](#no-lease-outlives-its-mark). |
| it grew past its old mark by repair, and was restarted before it reached them | The store keeps the mark at which it was first opened until the stewards have judged it. |
| it was of an earlier store, as when one backup is restored twice | A store that the ledger does not name takes a new id. Remembering several stores for each peer would have let a liar flush out the rest. |
| it was restored in the middle of a handover | Every request of a handover waits for the check, and not only the first. |

Our wrong guess was the first row. We had thought that peers would simply say their marks again, but the peer that matters is the one that is down.
The same guess let a backup pass once the stewards had been restored or replaced. A steward now [fetches the others' marks](bugs/stewards-91.md) before it answers a peer.

## No lease outlives its mark

Stewards first saved all the marks once in a lease. That had four bugs in a row, from [stewards-130](bugs/stewards-130.md) to [stewards-135](bugs/stewards-135.md), all of one kind: a lease had been granted, and its mark was only in memory. So the order is now the other way round.

| option | verdict |
|---|---|
| Write the whole file before each lease | It is 12 MB at 100,000 peers (calculated). |
| Answer at once, if the mark of the heartbeat *before* is durable | Nothing waits, but each lease is still one heartbeat ahead of the disk. |
| Have each heartbeat's goroutine wait for a shared sync | Simple, but a slow disk holds a goroutine and its stack for each of 20,000 heartbeats a second. Only handlers that tests have wrapped go this way. |
| **Hold the reply, append the changed marks to a log, and send all the held replies after one sync** | Chosen. A peer whose mark has not changed is answered at once. |

Syncs are at least a five-hundredth of a heartbeat apart. At most 8,192 replies are held, and four for one peer; the rest go at once, without a lease. The file `marks` keeps its format, so there is nothing to convert: the log lies beside it, and is folded into it at each start and at four times its size.

`go test ./internal/steward -run - -bench MarksOfAHundred -benchtime 1x` has 100,000 peers each send a new mark every 5 s, for 30 s, with no network. We ran it three times on four cores of a virtual machine whose ext4 disk others were using.
A lease waited 7.4 to 7.7 ms at the median, 17 to 21 ms at the 99th percentile, and 216 to 232 ms at most, which we put down to the one folding of the log. None was refused, and the process had three goroutines. It used a quarter of a core, the pacing of the load included.
That is about 2.3 MB a second of log, and 60 MB on disk at most (calculated).

The simulator's stewards still lose up to a lease's marks in a crash, which is harsher than what ships.

## What is left

A backup still passes if it lacks only what was written since the last heartbeat that won a lease. Byte for byte, it is the disk that a power cut at that moment would have left.
It gives a wrong answer only if such members and the liars are over f in one cohort, and every other member who had the write is down.

| a way to close it | why not |
|---|---|
| Tell the stewards before each acknowledgement | Every write would wait for them, and would stop when they did. |
| Never count a member that crashed | A power cut everywhere would leave every cohort with a gap for good. |
| Note when the store's files were created | That sees `cp` and `tar`, but not a snapshot of the disk or `rsync`, and it takes a folder that was only moved for a backup. |

A lying steward cannot hide a mark that won a lease, since an honest steward is in both quorums, unless that one has only the number, from a file of an earlier version.
If all the stewards lose their marks at once, [no store that starts is believed](bugs/stewards-475.md).
