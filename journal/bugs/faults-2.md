# faults-2: A crowd of twenty times what narrow lines carry leaves its block unreadable

Status: open. With [holders beside the members](../hot-blocks.md#holders-beside-the-members), from 34% to 98% of the reads are served where the lab has processors to spare. We called it fixed on the strength of that, too soon: on four cores its test served none of 1,221. What follows is the earlier work.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** With a cohort on undeclared lines of 2 Mbit/s, all 1,225 reads of one block missed, and a cohort got an incomplete term. The lab exited with 0 all the same.

**Cause.** The shaper limited nothing until reports came, and a swamped line brings none. Beyond that, the crowd's heads and refusals alone fill such a line. The caches' requests for pieces waited among the readers' and timed out, so no cache was ever filled, and each read asked again for ten seconds.

**Fix.** The ceiling of [faults-1](faults-1.md) needs no reports, and holds streams too. On a full line, strangers' heads keep to a third of it, and all members refuse the same readers. Pieces for caches then have a share of their own, a cache that has failed asks one member at a time, and a narrow member no longer recruits as if its caches were as narrow. A scenario can now say what share of reads it expects, and that no live peer may lapse. At three times the lines no read misses. At ten times, 108 of 612 reads were served, against none without the last three changes (one run each). At twenty times, between none and 5 of 1,225 were served. No term was lost in those runs, but their four cores were too few for the lab, and a smaller copy at 1 Mbit/s, which they could carry, served none. We also tried leaving the excess queries unanswered. That was worse: readers then dialled, and the handshakes cost a member its lease.

We then tried readers that ask less often after a refusal. Each row is one run at twenty times, on four cores of a busy machine, with the fix of [transport-29](transport-29.md).

| what we tried | reads served, of about 1,225 |
|---|---|
| nothing, twice | 0 and 358 |
| the pause after a refusal doubles up to 3 s, where it stopped at 0.5 s | 8 |
| it grows fourfold, up to 4 s | 426 |
| a source that has refused a piece is asked for one at a time, and rests four times longer each time | 351 |
| both of the last two | 449 |

So a run goes one way or the other whatever the readers do, and we kept none of these. In the better runs, most of the reads that were served ended as the crowd left. Each member still had 200 to 450 queries a second, and sent about half a piece a second to caches, so the lines of caches were never all full. The lab's own delay line was 0.1 to 2.4 s late at p99, so the runs say little of a real network. We have not tried having members fill one cache for each piece before any other.

**Cost.** On a line that is full, some readers are told that it is busy where they used to be sent a head.

**Test.** `TestACrowdOfTwentyTimesWhatNarrowLinesCarryIsPartlyServed` in `internal/lab/run` is marked. `TestACrowdOfThreeTimesWhatNarrowLinesCarryIsServed` there, and `TestMembersWhoseLinesAreFullOfHeadsTurnAwayTheSameReaders` in `internal/flow`, show what is mended.

**Meanwhile.** If dozens of readers a second want one large block whose members have uplinks of 2 Mbit/s or less, a third of them or more may be refused, and all if the peers are short of processors too; nothing is lost, so read it later or through a gateway.
