# What the fixes cost in speed

Each file in [bugs](bugs) says what its own fix cost. This page measures them together: *before* is `b1b6fac`, and *after* is `b98d5bb`.

**Small calls cost what they did. A large read takes a sixth more processor time, and in `town` the slowest large reads take about half as long again.** No read missed there, but [in `home`](#home) more do than before. The checker found no violation in any run.

The two commits took turns on a 32-core AMD EPYC virtual machine that ran nothing else, three times each. Its host had other tenants.
It kept the processors waiting for 83, 21 and 11 s in the runs before, and for 293, 55 and 5 s in those after, so **the first run after is contended**.

## On loopback

    lanternlab bench --duration 2s --put-mib 256

| median (range) | calls a second, before | after | CPU-ms a call, before | after | p99 in ms, before | after |
|---|---|---|---|---|---|---|
| get 4 KB | 24,927 (23,794 to 26,729) | 24,778 (23,228 to 25,386) | 0.74 | 0.76 | 9.6 | 10.0 |
| get-first 4 KB | 13,563 (13,140 to 13,581) | 12,854 (6,898 to 13,423) | 1.06 | 1.08 | 12 | 13 |
| get 512 KB | 5,459 (4,941 to 5,484) | 5,076 (4,696 to 5,334) | 3.0 (2.9 to 3.2) | **3.5** (3.4 to 3.7) | 25 | 23 |
| get-first 512 KB | 4,698 (4,355 to 4,706) | 4,361 (4,073 to 4,454) | 3.5 (3.4 to 3.6) | **4.1** (3.9 to 4.2) | 28 | 27 |
| put 4 KB | 3,679 (3,052 to 3,892) | 3,488 (2,899 to 3,979) | 6.5 | 6.7 | 28 | 31 |
| put 512 KB | 296 (236 to 332) | 245 (245 to 278) | 57 | 52 | 422 (234 to 1,040) | 1,024 (248 to 1,098) |

Only the bold figures have a range that lies wholly outside the one before. Most of that rise is in the peers, and we have not traced it.

## With liars and deaths

These three ran side by side, with seeds 1, 2 and 3. The tables give each run, in that order, and times are in ms unless they say otherwise.

    lanternlab scenario town | sed '/^\[\[fault/,$d' > calm.toml
    sudo taskset -c 0-7 unshare --net lanternlab run town --cores 7 --seed $seed
    sudo taskset -c 8-15 unshare --net lanternlab run calm.toml --cores 7 --seed $seed
    taskset -c 16-31 lanternlab run docs/scenarios/storm.toml --cores 3 --seed $seed

| `town`, 23 peers | with deaths, before | after | without, before | after |
|---|---|---|---|---|
| median read | 180, 176, 170 | 178, 180, 180 | 150, 156, 143 | 158, 170, 139 |
| read p99, up to 64 KB | 227, 274, 234 | 303, 221, 262 | 195, 211, 170 | 311, 225, 186 |
| read p99, larger | 500, 573, 655 | **844, 721, 860** | 557, 520, 496 | 819, 762, 455 |
| median write | 680, 672, 623 | 713, 680, 680 | 631, 598, 582 | 672, 639, 590 |
| writes missed, of 361 to 540 | 7, 1, 3 | 7, 0, 0 | none | none |
| repair ended after, s | 54, 57, 64 | 58, 94, 58 | | |
| the delay line's own lateness, p99 | 13, 3, 3 | 48, 4, 3 | 7, 3, 3 | 57, 5, 3 |

| the storm on loopback, 28 peers | before | after |
|---|---|---|
| read p99 | 6.9, 6.3, 6.3 | 70, 9.6, 6.0 |
| the same in the worst 10 s | 9.7, 8.4, 9.1 | 152, 33, 7.7 |
| write p99 | 18, 13, 13 | 201, 56, 13 |
| about 30,000 copies were back after, s | 12, 11, 12 | 14, 11, 11 |

[faults-3](bugs/faults-3.md) traces the slowest reads in `town`. That found one new fault, [faults-20](bugs/faults-20.md), but mending it did not bring the tail back.

## `home`

    sudo unshare --net lanternlab run home --cores 2

**`home` had got much worse.** That was [transport-27](bugs/transport-27.md), and then [transport-29](bugs/transport-29.md), whose file has the figures since its fix. All the figures on this page are from before that. Each column is one run with 15 peers, on four cores of another, busy machine. *After* includes the fix of faults-20 here. The last run was short of processor time.

| | before | after | after, again |
|---|---|---|---|
| median read, ms | 438 | 991 | 1,278 |
| reads missed, of 2,329 | 1 | **93** | 241 |
| repair ended after, s | 97 | 106 | not in time |
| the delay line's own lateness at p99, ms | 4 | 4 | 158 |

The 93 were all reads of large blocks, refused because their bytes had not come within the lab's ten seconds. No run had a violation.

We did not measure `world`, the comparison with etcd, or anything on several machines again.
