# Many reads at once

**What ships.** A client's [concurrency limit](../internal/flow/limit.go) counts a read as the pieces that recent reads have brought. A read that runs out of time closes the limit, and a queued one with too little time left goes last.
The [window of datagrams](../internal/transport/datagram/window.go) may exceed what the socket holds by what is crossing the wire. While requests wait for that window, reads guess at no pieces. When a final read fails, the lab looks on the disks.

## The problem

In `world` the checker reported saved revisions as lost: 53 in one run, 164 in another, and 2 in a third. The lab's last step reads about 1,400 revisions through one new client, 256 at once.
Each read has 10 s, and is made again if it is refused in the first 30 s. The checker cannot tell a read that failed from a revision that is gone.

So the lab now asks each honest, running peer's store, past the network, for the proof and the bytes of every such revision. It verifies the proof and hashes the bytes itself. The run fails as before.

    sudo unshare --net ./lanternlab run world --cores 32 --seed 1799410667 --dir nodes

| alone on 32 cores; each row is one run | violations | honest disks that had each of those whole | final reads a second |
|---|---|---|---|
| before | 122 | 5 to 7 | 26 |
| before | 14 | 6 or 7 | 39 |
| the limit mended | 116 | 4 to 7 | 27 |
| the limit mended | 0 | | 38 |
| the window too | 0 | | 44 |
| the window too | 0 | | 52 |
| the window too | **2** | 5 | 35 |

**Nothing was lost in those runs.** Repair had not ended in them, which is why some had fewer than seven copies. The disks of the three earlier runs are gone, so for those it is an inference. We found three causes.

## The limit let every read run

It counted reads and not bytes, began at 256, and learned nothing from a read that timed out. The reads shared the lines until most ran out of time together, and did the same when they were made again.
With real packets, one cohort and 256 reads, 8 at a time took 12 s, 32 took 11 s, and all at once took 22 s (one run each).

`TestManyReadsAtOnceAllGetThroughNarrowLines` has 256 readers share 5 MB/s in virtual time (simulated; one run each, and the first case that failed):

| | result |
|---|---|
| the old limit | none of 256 reads of 1 MiB in 124 s |
| as it ships | all of them in 68 s, where the lines need 54; and 1,024 of mixed sizes in 123 to 137 s, where they need 105 (ten runs) |
| without the cost by size | 190 of the 256 in 124 s |
| without closing when a read is cut short | 230 of the 1,024 in 229 s |
| without putting last those that have too little time | 225 of the 1,024 in 230 s. Once the wait is as long as the timeout, each read begins only to be cut short. |
| without weighing each ending by its true size | all get through, but at 1 MB/s in 259 s, against 194 to 222. Small reads, which are on time, hold the limit open. |

With real packets and `world`'s round trips, 256 reads of 4 KB to 1 MiB from one cohort, each made again until it succeeds (three runs each, on a busy machine):

| members' lines | before | after |
|---|---|---|
| 8 to 100 Mbit/s: all have ended after, s | 19, 28, 28 | 14, 15, 18 |
| 8 Mbit/s, with one member dead: reads that have ended within 41 s | 111, 111, 115 | 209, 214, 256 |

## The window was bounded by the socket

**Our wrong guess was that one busy cohort explained it.** The mended limit did not mend `world`: the reads that failed were of many cohorts, and most had never left the client's queue.
At 26 reads a second, 256 reads at once take 10 s each, in whatever order they run. The client was the bottleneck. Its window stood at the 3,640 fragments that its socket holds, which at these round trips is 15 MB/s from any number of peers.

Fragments that are crossing the wire need no room in the socket, so the bound now adds those. On a short path that is next to nothing.
With 40 peers on `world`'s lines, 768 reads then took 15 s in place of 28, and none failed in place of 112 (one run each, both with the mended limit).

## Half of the window was held by guesses that brought nothing

With both fixes, one run of three still lost two reads, at 35 reads a second. Samples of the client showed its window full at about 6,000 fragments, and up to 2,000 requests waiting for it.
A read that knows nothing of its block guesses at all sixteen pieces. Each guess counts as a whole piece until it is answered, and in `world` half of them are past the block's end.
So a read of 4 KB took as much of the window as one of 1 MiB. Our first guesses, that slow members were filling the window or that the lab could not pass the packets, were wrong.

We read the same 820 revisions through a new client for each design, in this order, in one run of `world` that was cut short during its repair (measured on 32 idle cores; one pass each, and no read failed):

| design | reads a second |
|---|---|
| as it was | 40 |
| **no guesses at pieces while requests wait for the window** | **79** |
| the window may exceed the socket by three times what is crossing | 54 |
| an empty answer counts as having crossed the wire | 73 |
| the second and third together | 85 |
| empty answers count in the size that is expected of a reply | 69 |
| no guesses at pieces, ever | 73 |

The designs that lost are in commit `51476d1e`. We chose the one that only takes requests away. Those that widen the window would overrun a narrow line when the guesses began to hit, and to make no guesses costs a lone read a round trip.
With it, two whole runs of `world` on new seeds had no violation, and 96 and 91 final reads a second. A third had none either, but was void, and so shows little.

## What we did not do, and what is left

- The fault showed in one run of three, so two clean runs do not prove it gone. The margin does more: a final read now takes under 3 of its 10 s on average, where it took 7 (calculated).
- A read whose time runs out while its pieces are on their way still says that "nobody serves its bytes". We take that to be what the two failed reads met, but did not catch one in the act.
- A longer timeout or fewer readers in the lab would have hidden both faults.
- To refuse a read that has too little time left is simpler than to put it last, but after a stall it would refuse reads that can succeed.
- Reads that want more bytes than the lines carry before their deadline cannot all succeed at the first try. Those with no deadline wait their turn.
- A client that has read only small blocks lets 256 large reads begin together, once. On real packets 113 of those then had to be made again. To prevent that, a read would have to take its turn once its size is known.
- A new client runs 16 reads at first, and not 256. If a small read takes 100 ms, a first burst of 32 ends after 200 ms, of 64 or 128 after 300, and of 256 after 400, where all used to end after 100 (simulated, the limit alone). That is paid once by each client.
