# The guards, after the rewrites

Reads, writes, repair and the store had been rewritten since [the guards](earlier-figures.md#the-guards-at-d167b8e) were last measured. These are the runs behind [the present figures](../docs/performance.md#guards), of `395f95b7` and `7df0df12`.
They had up to ten cores of a 32-core AMD EPYC virtual machine whose other cores were overloaded, and stores in memory. The speed of those cores varied from minute to minute. Nothing in the product changed as a result.

## A large file

    unshare --net go test ./e2e -run - -bench Household/folder/20Mbit -benchtime 1x

The two commits ran side by side, on two cores each, and on five in the last pair.

| share of | | `395f95b7` | `7df0df12` |
|---|---|---|---|
| one TCP copy's speed | `add` | 0.81, 0.70, 0.75, 0.68, 0.74 | 0.77, 0.73, 0.73, 0.76, 0.77 |
| | `restore` | 1.04, 0.83, 0.76, 0.83, 0.79 | 0.86, 0.87, 0.76, 0.87, 0.75 |
| 20 Mbit/s, in the last three | `add` | 0.70, 0.64, 0.70 | 0.68, 0.72, 0.72 |
| | `restore` | 0.72, 0.78, 0.74 | 0.71, 0.82, 0.70 |

The 1.04 suggests that the TCP copy is sometimes slow itself, which flatters both commands. So the benchmark now also divides by the line's own rate, of which TCP had 0.94 in the later runs.
The commits' ranges overlap, and both miss 0.85. We did not trace `restore`.

**Where `add` loses.** Its line carries 1.16 or 1.17 bytes for each of the file's, so it would have 0.86 if the line were never idle. We have not found what the bytes beyond the headers are.
In two traces, the line was about 60% used in the first three seconds, and nearly idle in the last one.

### Starting the next write sooner

Once the limit on writes is reached, another starts only when every running one has left the line. We tried two looser rules, in turn with that one, on three or four cores. These are shares of the line's rate.

| another write starts if | 20 Mbit/s | 20, on a busier host | 5 | 50 |
|---|---|---|---|---|
| all have left, as ships | 0.70, 0.70, 0.73, 0.72, 0.68 | 0.61, 0.62, 0.57 | 0.69 | 0.60 |
| those that have not are within half of the limit (`61d79543`, `XA=0.5`) | 0.72, 0.73, 0.75, 0.75, 0.73 | | | |
| those and the new one are within 0.6 of it | | 0.64, 0.63, 0.60, and later 0.73 | 0.70 | 0.64 |
| the same within all of it (`0672c7a8`) | | 0.59, 0.61, 0.60, and later 0.68 | 0.62 | 0.45 |

We had expected most of the last rule, which needs no new constant. It gained nothing at 20 Mbit/s, and lost at the other rates, in one run each.
The halfway rules gain about three points. **We kept neither:** they change how every busy writer's calls are admitted, we did not measure that under overload, and they would not reach the aim.

## Storms

The first two columns are `docs/scenarios/storm.toml` with `blocks = "3000/core"`, `--cores 10` and seed 81401: 45 peers, of which three lie, three withhold and five die, under 1,969 reads and 263 writes a second.
We stopped an earlier run, with the file's own number of blocks, while it was still storing them, for lack of time.
The last column has nine honest peers, 67,500 blocks, 570 reads and 76 writes a second from 192 clients, and seed 81402. One peer dies after 10 s.

| one run each | `395f95b7` | `7df0df12`, 13 minutes later | `395f95b7`, full peers |
|---|---|---|---|
| read p50, ms | 8.8 | 623 | 2.1 |
| read p99, ms: calm | 130 | miss | 5.6 |
| all | 190 | miss | 11.3 |
| after the deaths | 229 | miss | 11.5 |
| damaged blocks | **270.3** | miss | 12.0 |
| worst 10 s | **328** | miss | 15.5 |
| twice the calm p99 plus 10 ms | 270.1 | | 21.1 |
| reads missed | 0 of 105,454 | 14,418 of 133,180 | 0 of 47,742 |
| reads unconfirmed | 1.6% | 1.7% | 0.04% |
| write p99, ms | 426 | miss | 20 |
| writes missed | 0 of 14,149 | 694 of 17,839 | 0 of 6,353 |
| copies back | 30,825 in 33 s | 30,557 in 47 s | 51,087 in 74 s |
| CPU-ms an operation | 4.10 | 4.32 | 7.38 |
| use of the ten cores | 92% | 96% | 47% |
| the largest sampled peer, MiB PSS | 57 | 55 | 70 |
| broken promises | 0 | 0 | 0 |

The scenario's load is meant to be half of saturation, and here it all but saturated the cores. `7df0df12` was past that point even in the calm. The host may be the whole cause, so **this does not show that the new commit is better**.
Of nine peers, only two can take any of the dead one's seats, so that run says little about the pace of a mass repair.

## An idle peer

    lanternpost up --peers 7

64 callers put random blocks of 4 KB, with `GOMAXPROCS` at 6. The network then rested for 60 s on one busy core, and we read each peer's `smaps_rollup` four times, 30 to 47 s apart.
`7df0df12` was given 52,500 blocks; 14 of those puts failed while its core was starved. The filling of `395f95b7` was cut off after 200 s, at about 50,000 by the size of its logs.

| MiB PSS, least and most of seven | first | second | third | fourth |
|---|---|---|---|---|
| `395f95b7` | 39.7 to 55.7 | 39.7 to 43.0 | 40.9 to 43.0 | 40.8 to 42.8 |
| `7df0df12` | 37.3 to 40.6 | 38.3 to 41.3 | 38.4 to 41.3 | 39.0 to 41.7 |

Only one peer had over 43, and only at the first look. About 1 MiB of the rise is a peer's share of the program's pages. RSS rose from about 80 MiB to 97, nearly all in such pages.
A heap profile at 9,000 blocks had 9.7 MiB live. Its largest part was the store's table of newest revisions, which grows to 6 MB in a full peer.
