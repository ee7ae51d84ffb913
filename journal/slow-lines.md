# Slow lines: a timeout bounds the time without progress

**What ships.** `add`, `restore`, `put`, `get`, the gateway and the Go API do not fail while their bytes are moving, on any line from 1 Mbit/s up.
Every timeout is a clock that stands still while the call's bytes move, or wait behind others that do. A call fails after 10 s of any other time.
`--timeout`, or a deadline on a context, bounds the whole call instead. Three windows keep the bytes in flight near what the line carries: one of writes, one for each stream, and one of datagrams.
[The design](../docs/design.md#load) lists them.

## The problem

Each call had 10 s, each request 5 s and an allowance for 40 Mbit/s, and a member gave a frame 20 s. `add` kept 12 MiB times seven in flight. We put the programs of `753a175` in a network namespace behind

    tc qdisc add dev DEV root tbf rate 50mbit burst 64kb latency 100ms

and nearly everything failed, with an error that blamed the cohort. All figures here are measured, in seconds, one run each, on four cores of a busy machine, with 12 peers and no added delay.
"The line allows" is calculated: five copies for a `put`, seven for an `add`, and 5% for headers.

| Mbit/s | call | before | now | the line allows |
|---|---|---|---|---|
| 1 | `put`, 1 MiB | failed at 10 | 61 | 44 |
| 1 | `get`, 1 MiB | failed at 10 | 9.6 | 8.8 |
| 1 | `restore`, 4 MiB | failed at 45 | 40 | 35 |
| 5 | `put`, 1 MiB | failed at 10 | 12 | 8.8 |
| 5 | `get`, 1 MiB | failed at 10 | 2.6 | 1.8 |
| 5 | `restore`, 16 MiB | failed at 42 | 32 | 28 |
| 20 | `add`, 16 MiB | failed at 41 | 49 | 49 |
| 20 | `restore`, 32 MiB | failed at 41 | 16 | 14 |
| 50 | `add`, 32 MiB | failed at 41 | 40 | 40 |
| 50 | `restore`, 64 MiB | failed at 42 | 13 | 11 |

A write then sent seven copies, so a mebibyte took a minute at 1 Mbit/s. It is now [uploaded once](upload-once.md).

## Options

| option | |
|---|---|
| Timeouts in proportion to size, for the slowest line | A dead cohort would cost a large write ten minutes, and calls that share a line would still fail. |
| Stop every call's clock while anything on the line moves | One number, and no plumbing. But a busy gateway would never give up on a dead cohort. It is kept only for a line that is busy *and* lets no answer through within a second. |
| Ask the kernel how much is unacknowledged | Linux only, and blind behind a relay. |
| **The receiver says how much it has had, and each call is excused the time that its bytes account for** | Built. It costs a small frame ten times a second on a busy stream. |

Bytes account for time at 2 KiB a second, so a liar who trickles more slowly than that buys next to nothing. One who is just fast enough can hold a request for nine minutes, and a call for 15, but only if nobody else has the bytes:
a late source is [hedged](calling-load.md) whether or not it is moving. With the line cut 3 s into a `put`, it failed after 14 s; throttled to 4 kbit/s, after 14 and 19 s in two runs.

## What failed on the way

**Timeouts alone made reads succeed, at twelve times the cost.** With no delay on the line the cohort looked near, so a reader asked for whole blocks, found each late, and fetched seven copies: 104 s for a mebibyte at 1 Mbit/s, and 194 s for 64 MiB at 50.
That is why the [fetcher](calling-load.md) was rewritten in the same step.

**With a queue of ten seconds, a `put` went round in circles.** We had thought that a call which sees its own progress is safe. But CUBIC fills any queue. The members that finished first had their idle connections closed,
the new handshakes timed out behind the others' bytes, and each new attempt sent the block again. Longer timeouts and keeping the connections brought it from never ending to 312 s. BBR passed unaided, but a program cannot count on having it.
The cure was not to fill the queue: a stream's window now shrinks while its bytes take over a second to cross, and the same `put` took 62 s.

**A datagram's answer that is queued looks lost.** Our first rule was to wait while packets kept arriving. A trace showed them arriving 52 at a time, with 600 ms between, so the line looked idle, and every call asked again six times.
Now an answer counts as lost only once something asked for later has come, as in TCP's RACK, and a small probe serves as that something. A mebibyte at 1 Mbit/s had brought 1.3 to 1.9 times its size down the line, and now brings 1.1.
The window of datagrams had also only divided itself among the calls, so the first 64 were given over twice its size between them. It now counts what is on its way, and calls wait for room.

**The first burst of small writes was too large.** A limit that started at 4 MiB let 45 of them go at once, and 50 files of 8 KB failed behind the deep queue. It starts at 512 KB and doubles, and they take 34 s where the line allows 24.

**A strict window then went wrong three times.**

- Narrow uplinks at the *members* closed it. In `world`, eight of the lab's final reads timed out. It now stays at three times the rate of arrival times the round trip, which only the reader's own line holds down.
- A gateway's uploads delayed every answer, which also closed it, and short questions waited for it too. With 160 writes and reads at 20 Mbit/s behind the deep queue, a third failed. Only calls for a block's bytes wait now, and a delay that the window is too small to have caused does not count.
- `where` has seven members send a block at once, and at 1 Mbit/s the others starved some of them for over 3 s, so that they seemed dead. A source that is known to be sending now gets about 15 s more while our other bytes move. It takes 90 s, and brings half as much again as it needs.

## What it costs, and what is left

- TCP gives up on unacknowledged bytes after 20 s, where it took 5. To resume soon after a partition it retransmits at least every 5 s, but that needs Linux 6.15.
- A new reader still asks for a whole mebibyte at once, since a fast reader needs that to finish in one round trip. At 1 Mbit/s most of that first flight is dropped, or queues for nine seconds.
- A read's concurrency is counted in calls, since its size is not known beforehand. Over about 100 MB of reads begun together at 1 Mbit/s would outlast the 15 minutes (calculated).
- A new client sends large writes one at a time until it has measured its line, or one a second while they are stuck on a sick cohort.
- In one early run on a busy machine, a gateway refused one read among 400 at once, and `where` missed a copy at 1 Mbit/s. Faults with those signs have since been mended ([admitted-13](bugs/admitted-13.md), [admitted-6](bugs/admitted-6.md)).
- `put` and `get` show no progress. `add` and `restore` do, within a chunk too.

`go test ./e2e/outside -run NoCallFails` keeps the test, with real packets and CUBIC, in about half a minute. With `-long` it covers 1, 5, 20 and 50 Mbit/s, with queues of 20 ms and 10 s. It needs root.
