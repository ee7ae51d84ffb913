# reads-745: A client that had read only small blocks could start so many large reads at once that most failed

Status: fixed.

**Found by.** A measurement of [many reads at once](../many-reads.md), on real packets.

**How it showed.** Such a client began 256 large reads together, and 113 had to be made again. They shared the lines until most ran out of time together.

**Cause.** A read takes its turn before its size is known, and is charged the size of recent ones.

**Fix.** A read tells the limit its size once more than f holders have given it, so liars cannot make it up. If that is four times what it was charged, and such reads alone would pass the limit, it ends, queues, and begins again, once. The limit then takes reads to be of that size, as a new client's does.
It begins again because a read that paused would take its wait for the members' slowness.

These figures are from seven peers and one client on four cores, with round trips of 40 ms. After 200 small reads, 256 reads of 1 MiB began together. Each figure is one run.

| members' uplinks | | before | after |
|---|---|---|---|
| 50 Mbit/s | reads that ended well within a deadline of 10 s | 57, 117, 143, 157 | 201, 206, 213, 231 |
| 50 Mbit/s | seconds until all had ended well, with no deadline | 13, 18 | 11, 11 |
| 8 Mbit/s | reads that ended well within a deadline of 10 s | 2, 3, 21 | 20, 21 |
| 8 Mbit/s | seconds until all had ended well, with no deadline | 119, 138 | 95 |

Reads that want more than the lines carry before their deadline still fail. A block that comes whole from one member is not weighed, nor is one with f holders or fewer.

**Cost.** A read that begins again spends one more round trip, and the pieces that it had asked for. With 256 readers on fast lines, a steady mix of sizes was up to a sixth slower, and no read failed:

| one read in so many is of 1 MiB | reads a second, before | after |
|---|---|---|
| 3 | 233, 265 | 220, 258, 260 |
| 5 | 420, 460 | 351, 359, 393 |
| 10 | 688, 916 | 638, 709, 721 |
| 30 | 1,774, 2,278 | 1,929, 2,021, 2,051 |

**Test.** `TestLargeReadsThatBeginTogetherAfterSmallOnesQueueAndEndWell` in `client`, and `TestLiarsCannotMakeUpTheSizeThatAReadReports` in `internal/protocol/quorum`.
`TestLargeReadsThatFollowSmallOnesTakeTurns` in `internal/flow` keeps its bound, and its reads now tell the limit their size. Before, nothing told them from 256 small reads.
