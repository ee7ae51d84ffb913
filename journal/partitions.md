# Coming back from a partition

**What ships.** Stewards poll each other, and one hangs up on a colleague that has missed two polls and sent nothing between them. It then dials again, so consensus resumes within seconds of a partition's end.

The figures are measured, after `704ab64` and before `753a175`.

## The problem

After a long partition on real machines, writes went on failing for half a minute. The lab's partitions acted on calls, and showed nothing.
So we put 18 peers and 4 stewards in six network namespaces, and dropped real packets between two groups of them for 35 s, while two namespaces were killed and restarted. [`partition.sh`](../docs/scenarios/partition.sh) does this.

With the stewards split two and two, nearly half of the writes failed for over 20 s after the healing, on idle processors. Restarted members could get no new term, because the stewards' own connections had not come back.
TCP doubles its pause after each loss, so by our calculation it tried again 51 s after the cut. CometBFT pings only once a minute, and the dead connection kept out a new one.

## What we chose

Our own transport sets a timeout on its sockets, but CometBFT does not show us its sockets. The stewards already polled each other, so hanging up needed no new message.

| three runs each | waiting for TCP | **hanging up** |
|---|---|---|
| from the healing to the last write that failed, s | 23.9, 23.8, 24.8 | 3.7, 3.2, 2.1 |
| writes that failed after the healing | 579, 592, 587 | 147, 114, 69 |
| writes missed in the whole run, of 4,892; the last of the three | 1,907 | 1,382 |

With three stewards on one side, the ledger never stops, and the network recovered at once either way.

## What failed

With all 22 nodes on one core, a third or more of the writes missed in the 45 s after the healing. The processor was full of healing gaps, moving seats back and releasing copies.
We spread the moves over time (`47f82bb`). That put the misses later and left as many, so we removed it (`38d71d4`). That case is not solved.
