# Turns on a member's downlink, which are not in

This entry is from `03c20a60`, and describes that commit. [Little of it ships](../left-behind.md).

**What `03c20a60` has.** Nothing of this. A writer still sends [whole copies](../whole-copies.md) right behind the draft, and paces them by its own guesses (`upload/lane.go`).
We built turns (`c27024fd`). Reads seemed to gain, but `home` missed 7 to 9% of its writes, where the published runs missed 1.8%, and 4.4% at worst.

Every figure here is **measured, in one run**, on 32 cores. **No run has a partner without turns on the same seed,** so none proves a gain or a loss.

## The problem

Writers know nothing of each other, so their copies overlap on a member's downlink. That makes a queue in its router, and readers' requests wait behind it.

## The design

- A draft asks for a turn, and gives the writer's round trip. The answer says how long to wait, and how far apart to send the pieces. A block of one piece goes at once.
- A member says that it is full if the wait would be over 1.5 s. If the write cannot do without it, the writer asks again, and then it allows 4 s.
- The member takes its downlink to be as fast as its uplink, which it has measured. Now and then one turn is not paced, to see whether it is faster.
- One collection's turns delay another's by at most a second, and not at all once it has left turns unused. That goes by collection, since identities are free.
  We first thought of honouring only writers who had used a turn before. Among 40,000 peers a writer seldom meets a member twice, so that would have worked only in the lab.
- It replaced `lane.go`. The last release speaks another version of the protocol, so the messages could change in place.

## What it measured

*A* paced at nine tenths of the line, kept a quarter of that for repair and held repair to it during turns, and fetched side by side.
*B* is `c27024fd`: it paces at the uplink's whole rate, leaves repair as it is, and has other work of the same day in it. Times are in ms.
The published rows are the medians of three runs on other seeds, and those of `home` had an easier scenario.

| | seed | small reads, p99 | large | median write | writes missed | repair, s |
|---|---|---|---|---|---|---|
| `town`, published | | 203 | 324 | 274 | 0.4% | 61 |
| A | 9102 | 178 | 348 | 287 | none | 90 |
| `home`, published | | 455 | 3,899 | 1,130 | 1.8% | late |
| A | 9202 | 438 | 2,490 | 1,040 | **91 of about 1,300** | 135 |
| B | 9202 | 381 | 2,687 | 1,081 | **117 of 1,234** | 119, in time |

In B no cohort had three dead, so that does not explain the misses. We guessed that A's slower pace and repair's share had caused them. B has neither, and missed more.

Five more runs with 60 peers gave nothing: three ran side by side, and two had a busy host, so their delay lines were late.
Those two had turns, and missed about half of their writes or more. `TestReadsAtHomeRarelyMiss` ran once with B, and failed with a delay line that was 2.8 s late.

## Why it lost

We traced every turn of A.

| | turns given | refused | given up as unused | a paced copy's end, after its plan: median; 90th centile; 99th |
|---|---|---|---|---|
| `town` | 4,856 | none | none | 4; 55; 341 |
| `home` | 4,836 | 2,535 | 336 | 337; 2,893; 10,047 |

**In `town` the plan holds, and large reads showed no gain.** So overlap between writers may not be what sets their p99 there.

**In `home` the plan does not hold.** Copies come seconds late, and the member goes on giving turns by its plan. It stops a sender only when 2.5 to 5 s of that sender's bytes are owed, where `lane.go` stops after one copy that is a second late.
Most of B's missed writes had sent their proposals, and failed for want of members. We **infer** that they were behind such queues. We have not found what makes copies late. Lost packets, repair and pieces for caches all take time that the plan does not count.

The next thing to try is to take the wait from the bytes that are still owed, by all senders, and not only from the plan. That is ten lines in `Downlink.Book`. We wrote them, and did not measure them. First run the same seed without turns.

## Why repair is slow

We logged every part that repair fetched ([transport-61](../bugs/transport-61.md)). In the small network one of nine peers on `home`'s lines is wiped, and fetches about 23 MB in large blocks. Nobody writes.

| the small network | whole after, s | a part takes: 10th centile; median; 90th | large reads, p99 |
|---|---|---|---|
| 1 read a second, as shipped | 13.9 | 87; 91; 125 | |
| side by side | 13.2 | 88; 94; 118 | |
| 11 reads a second, as shipped | 32.0 | 89; 187; 602 | 819 |
| side by side | 28.5 | 91; 173; 504 | 1,024 |

- **An idle line is not half idle.** The peer fetched 23 MB in 13 s, which is about three quarters of what the line carries. On a host so busy that the run was void, it fetched 34 MB in 33 s.
  The pacer goes by delay, so it takes a late emulator or a starved processor for a queue. That may be where the figure of one half came from.
- **Beside readers, parts seem to wait at their sources.** No copies came in, yet a part took twice as long, and the pacer asked for no more at once than on idle lines. So the rate halved.
- **Time between pages is not the cause in `home`.** The four peers that fetched most with A took 49 to 82 MB, in 39 to 63 s. Surveys and rests took at most 3 s of that.

A revision stays with one holder, so we guessed that one uplink was the limit. *Side by side* fetched up to six revisions at once, each from another holder. It gained a tenth beside readers, whose p99 rose, and one run cannot tell either from chance. It is not kept.

What is left to try is that a source says how long a part has waited for its uplink, so that the pacer can leave that out.
We did not try to order the uplink by urgency.
