# Gathering a block

**What ships.** Package [gather](../internal/protocol/common/gather) gives each source a lane, and asks the lane that would be quickest for the piece that is expected last.
Caches are lanes like members. [The design](../docs/design.md#reading) has the rules. Repair and salvage use the same code.

## The problem

Traces of `7df0df12` showed that a dead or lying member cost a read a third round trip, which began late, and that a slow member kept its share however idle the others were.
Package `fetch`, which dealt the pieces, gave sources up for good. A liar that trickled could then outlast them all, so there were two ways to recall a source, three marks against recalling it, and a count of refusals to forgive. Twelve fixes had touched that file.

## What each change gains

These are **simulated**, in a queue model that runs the shipped reader in virtual time (commit `90290900`). It plays 120 cohorts for 8 s each, with the lab's sizes and lines, 2 to 14 reads a second, a write for every 7.5 reads, and a fifth of the members dead or lying, three at most.
Uplinks are first come, first served, and know their speeds. There are no caches, no request is lost, and readers have the route, so add a round trip to the nearest guide. Each row adds to those above it. Pairs are the p99 of small and of large reads, in ms.

| | `town` | `home` | `world` |
|---|---|---|---|
| `fetch` | 150, 211 | 167, 2,039 | 534, 1,935 |
| lanes | 150, 211 | 160, 1,851 | 534, 1,998 |
| a member is taken for dead by its fellows' times; distant heads carry proofs | 126, 200 | 160, 1,909 | 395, 2,000 |
| a lost copy is asked of two; no wait for a stranger's retransmission | 116, 200 | 140, 1,941 | 395, 1,878 |
| a read that crosses a write asks near members; no wait for a bluff | 116, 200 | 140, 1,941 | 391, 1,762 |
| a stranger's head gets 300 ms at most; near members are asked though they sent an older copy | 116, 200 | 140, 1,941 | 328, 1,762 |
| an overdue piece is taken by an idle lane | 116, 200 | 140, 1,934 | 333, 1,891 |
| requests for a replaced revision are taken back | 116, 198 | 140, 1,774 | 333, 1,560 |

Large reads in `home` and `world` differ by a tenth between runs of the same code. On a second seed the last row is 117 and 222, 148 and 2,717, and 331 and 2,128. Between 59 and 62 reads were unconfirmed in every row.

**Our wrong guess** was that dealing by speed would cure the tail of large reads. It does not: that tail is the busiest cohort, asked for more than its lines carry. Only [caches](hot-blocks.md) add lines.
On real packets and without caches, lanes alone were no better than `fetch`, and for large reads worse. In one short run each, p99 went from 221 and 356 to 211 and 414 in `town`, and from 778 and 3,736 to 786 and 6,357 in `world`; `home` missed 20 reads and then 26.
We put that down to hedges that joined long queues, and now hold those back.

## On real packets

These are **measured** at `7c79709e`, which has the new line, writes and caches too, so they do not show the reader's part. There are 60 peers on 32 cores, 30 s of load, deaths at 4 s, and two runs on new seeds. No read missed.

| p99, ms | up to 64 KB | larger | target | unconfirmed |
|---|---|---|---|---|
| `town` | 190, 193 | 381, 279 | 180, 250 | 1.5%, 3.9% |
| `home` | 373, 336 | 2,523, 2,687 | 350, 1,100 | 8.0%, 4.9% |
| `world` | 397, 377 | 811, 1,008 | 350, 1,000 | 5.1%, 3.3% |

The share that is unconfirmed depends on which cohorts the deaths hit. Before these changes, on another seed and without caches, it was 6.7%, 1.7% and 4.9%. [It had risen](late-heads.md), by about a point in `home`.

Nearly all of the slowest large reads in the first `town` run, and most in `home`, are of the busiest blocks. Traces of smaller runs led to four more changes, each of which has a test but no figure of its own.

- Members that had only voted for a revision were idle while three that had it queued for seconds. They are now asked too.
- A head that came a second late, with a newer revision, made a read begin again. It is left to read-repair.
- A stale member's revision was fetched from honest members too, beside the newest.
- Caches that had answered were timed out in their own queues.

When the processors are starved, so that the delay line is 2 to 3 s late, `home` with 15 peers failed 1,104 reads of about 2,300. With no hedges behind queues it was 1,076, and with no caches 785. These are single runs.

## Liars

`TestAReadWithLiarsEndsSoonAfterOneInWhichTheyAreSilent` draws two liars for each of 1,200 reads, and repeats each read with those members silent. They answer first, invent revisions, speeds, queues and caches, and refuse or trickle at any pace. At a round trip of 50 ms they cost at most 207 ms in 18,000 reads. That was 577 ms until a reader kept in reserve the caches of a block for which no more than f members name any.
The test found a fault that `fetch`'s reader had too. Claims were weighed newest first, so a false one was waited for as if there were nothing to return, in the very pass that completed the true revision. That cost up to 4 s.

The rule is checked only where honest members serve the block. A liar that alone has the bytes can trickle them for as long as the transport allows.

## What failed

- **Taking back guesses.** Every revision's gathering counts on the same guesses, so dropping a stale member's revision cancelled the honest pieces. The p90 of large reads in `home` rose from 425 to 525 ms.
- **No hedge until a piece is late.** It saved 2% of the bytes in `world`, and took p99 from 1,697 to 1,747 ms on one seed and from 2,194 to 3,418 on the other.
- **Asking members that lack the bytes before the other heads have come.** They are idle, so they answer first. Traces of `town` showed that this cost a fourth round trip.
- **Asking again only when both copies have failed.** A corrupt copy shows late, and in `town` such reads took 180 ms. A cold reader now keeps two requests out.
- **Trusting forecasts on a reader's own full line.** Restoring 40 MB through 20 Mbit/s asked for 173 of 660 pieces twice, and got 74% of the line. A hedge must now also gain what pieces have been late by, and none is made early while requests wait for the window. That gave 82%, and with no early hedges at all it was 81 and 84%. These are single runs on real packets.
- **Asking for a third small copy at the first head,** where members are distant. No gain.
- **Proofs with every head.** Not built: it would cost five more members a read of the disk, to save near readers a round trip that is within the target.

## What is left

A read still meets 29 mechanisms above the transport, by our count, where we had aimed for 25 with the transport's. The code is no shorter, and has two more durations.

| | mechanisms |
|---|---|
| the call | limit on reads; deadline by progress; pass; remembered blocks; throttle; retry budget; backoff; giving up at a standstill |
| the way | waves of guides; racing addresses; following charters |
| first flight | copies; guesses; proofs with heads; late heads for any holder; caches |
| waits | for heads; for the dead; for claims; for a proof alone; for a tombstone; putting off a late head |
| lanes | the rule; rests; roles; two at a time; taking back |
| afterwards | an earlier revision; read-repair |

A log, a write's rounds and `where` still do their own waiting. A test holds a log with liars to the same rule as a read.
