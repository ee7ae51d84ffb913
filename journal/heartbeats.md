# A steward of 100,000 peers

**What ships.** Admitted peers' keys have a cache of their own. Checkpoints are written while blocks go on. A block attends to 512 cohorts at most, and the socket is read meanwhile. Over a second's heartbeats can wait for a block or a sync.
[The manual](../docs/scale.md#one-steward) has the benchmark and its latest figures. Those here are **measured**, one run each, on a shared machine that was busy enough to change them severalfold.

## The problem

The cache of keys was sure to hold only 32,768, so a test of one function lost heartbeats at 40,000 peers, and over half of them at 100,000. A snapshot of 40,000 held its block for 1.4 s.
We mended both first, and then put 100,000 peers on a real steward. They share a hundred sockets, since a machine has too few ports, but each has its own keys, cookie and retries.

| with 100,000 peers, of which a tenth die | heartbeats lost | slowest block |
|---|---|---|
| those two changes | 19%, and 2.7% in another run | 1.06 and 0.65 s |
| blocks of 512 cohorts and not 2,048, a cheaper directory, half as many checkpoints, and 10 s longer to get over the founding | 0.26% | 0.66 s |

We did not measure those apart. What is left of a checkpoint in its block is the copying of the cohorts and the encoding of the peers, which is about 0.6 s. Heartbeats are answered meanwhile.

## What we had not expected

The benchmark founds its network in one block, which takes 6 to 10 s at this size. The steward then often stayed swamped for a minute, with the same load that it had carried before. Three things fed that.

- A heartbeat was repeated after 0.1, 0.3 and 0.7 s, so a second's queue brought four times the packets. It is now repeated after 1.25 s.
- The scheduler called a goroutine for each request, one after another. It now serves a backlog of heartbeats on one.
- The steward took the peers that it had not heard during the block for silent, and then had tens of thousands of changes to put in the ledger, and to take back. A gap of 10 s used to count as a break in its listening, but 5 s is enough to cause that, and a block did not count at all.

On the busy machine 60,000 peers then lost none, but 100,000 still did not get over the founding. On an idle one they did, and lost 181 of 672,000: only 8,192 heartbeats could wait for their marks to be synced.
With room for 32,768, there and in the queue, three runs lost none, and the p99 fell from 279 ms to 133.

## What stops it next

1. **Processor time.** A heartbeat costs about 130 µs, so 100,000 peers take nearly three of four cores when calm. No function has a tenth of that; much of it is cache misses. That leaves little with which to get over a stall.
2. **One goroutine reads the socket,** and sends the refusals and challenges too. It stops at about 40,000 packets a second.
3. **The marks of 131,072 peers** are sure to be kept, and the keys of 262,144.
4. **A checkpoint's part in its block** passes a second at between 150,000 and 300,000 peers, and its size passes 2 GiB near 700,000 (extrapolated).

A million peers need heartbeats that do not each go to every steward, or longer leases.
