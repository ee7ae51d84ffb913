# The yardstick

**What ships.** Latency is judged on three built-in scenarios, `town`, `home` and `world`: a storm on real packets, with readers who know the genesis and a few guides but not the block's cohort, and the timers of a public network.
[lab.md](../docs/lab.md#three-networks) describes them, and [performance.md](../docs/performance.md#three-networks) has today's figures.

## The problem

We had tuned on loopback, with warm readers and timers twenty to a hundred times as quick as those that ship. There a storm's read p99 was 8 ms.
The lab's delay line had one round trip for everybody and no limit on what a peer received. A killed peer's kernel reset its connections, and partitions were imitated above the transport.

The first runs showed how much that had hidden. The same product, measured, has a p99 of 614 ms in `town`. In `home` it misses 6% of reads and 28% of writes, and restores about half a copy a second among 15 peers.

## Options

| question | options | choice, and why |
|---|---|---|
| What delays the packets? | The kernel's netem; our own line through TUN devices; many machines | Our own. The kernels that we test on have no netem, and many machines cannot be had for every change. |
| Does the line tell the truth? | Trust it; measure it | Every run probes it. In `town` it adds 0.5 ms to a round trip at the median and 4 to 19 ms at p99, where a plain timer in the same process is 3 to 5 ms late (measured). |
| Which timers are cut? | All, in proportion; only the wait for the dead | Only that one, from ten minutes to 40 s. Leases, audits and reconciliation decide what a reader meets. |
| When is a size drawn? | Once for each block; for each write | For each write. The busiest block takes a sixth of the calls (calculated), so its one draw would decide the run. |
| Is the imitation of delay and partition on calls deleted? | Delete; keep | Kept, because tests that run without root need it. One set of conditions now serves both calls and packets. |
| Is `cold` dropped? | Drop; keep | Kept. It demands that every liar be reported, which three minutes with one audit a minute cannot. |
| Does unfinished repair fail a run? | Fail; only report it | It fails, as in every other scenario, although `ac73bdf` therefore fails `home` and `world`. `world` still fails so. CI prints that one failure and lets it pass, but no violation or other failure. |

The line calculates every packet's times from when it was sent. So a late wake-up delays some packets, and never slows a link.

**A check against real machines.** With cold readers, no liars and 30 peers, one run of `town` gave a p50 and p99 of 116 and 158 ms up to 64 KB, and 150 and 250 ms above.
One run on 60 machines with a peer each had given 115 and 160, and 154 and 266. We have no such check of `home` or `world`.

## A late line voids the run

We used to report the line's lateness and leave it to the reader, and `yardstick.sh` ran three networks side by side. The line was then seconds late in 14 runs of 18, and a quarter or more of their reads missed.
So the script runs one at a time, and a run is void if its probes were over 20 ms late at p99, or over 100 ms at p99.9.

Seven runs of `world` alone on 32 cores had 4.4 to 6.2 ms at p99 and 8 to 27 at p99.9, so the bounds leave over three times as much. We chose them by judgement, and did not measure how much a lateness just inside them adds to a read.
CI plays the scenarios on a busy machine. To excuse a void run there by its message would have been fragile, and to let the lab guess from `--cores` would have let small runs give false figures. So CI says `--untimed`.

## Four ways in which it was too kind, or too noisy

| the fault | options | choice, and why |
|---|---|---|
| A seed did not fix the seats, so the two runs of a pair lost different cohorts. | Give the ledger a seed for the lab; make the genesis the same each time | The second, which leaves the ledger alone. Its first seed is the genesis's hash, and that had the date and some free ports in it. On a `wan` both are now fixed. Heirs still depend on timing, and two releases get the same seats only if their genesis files agree, so each run prints a hash of its seats. |
| With three liars, `deny`, `inflate` and `drop` never played. | Six liars; two lies at once in each; a lie for each block; turns | Turns of 2 s. Six liars would change the workload. Two lies at once would double the share that cannot confirm. A lie for each block would let the busiest block's draw decide the run. With turns, one liar of three cannot confirm at any time, as before, and half spoil pieces, where a third did (calculated). A run fails unless each lie was told. |
| This kernel grants the 4 MiB that sockets ask for, and most grant 212,992 bytes. | The kernel's own setting; a cap in the transport | The cap. `net.core.rmem_max` cannot be set for one namespace. TCP sizes its own buffers, and at these speeds stays far below any usual limit. We have not measured what the cap alone costs. |
| A cohort with three dead decided the unconfirmed share and the writes' p99. | Leave those calls out; set the cohort apart for the rest of the run; only while it has three dead | The last, with the answers that carry its gap. The totals keep them all. A slow recovery after the replacement thus counts against the other cohorts. |

A short `home` with 15 peers was run before and after these changes, twice each in turn, on a host that took over half of the processors' time. Both were void. They missed 255 and 218 of 571 reads before, and 200 and 215 after, at the same cost in processor. That shows only that the changes do not make a starved run worse.

Returning readers share one copy of the directory, which an idle network keeps as fresh as a gateway would. To answer their `Locate` from inside the lab would have needed no change to the client, but would have timed a path that no user has.

## Seats of true size, and the busiest block

Sixty peers with true seats would store 1 TB. Repair is local, so `brief` fills two seats of the one peer that dies. Through lines of 50 Mbit/s that would take over 12 minutes (calculated), so downlinks are widened meanwhile.
The load's own writes need more disk than the seats: 55 MB a second, for as long as repair may last. So the size of a seat is solved from the free disk.

We first scaled `busiest` evenly with the cores, which gave 169 new readers a second on two. On four virtual cores whose host took 40 to 60% of their time, that collapsed within two seconds, and so did 80 a second.
Late readers ask more guides and dial streams, in the process that also runs the delay line, which then ran 1 to 3 s late. So the crowd now shrinks by the square of the cores. Readers in processes of their own would be the cure, if full size turns out to void its runs.

## Where the time goes

Timelines used to wrap a reader's caller, so they saw neither writes nor shared connections, and could not tell a reader that verifies from one that waits for a timer. A tracer on the call's link sees both. It costs 4 µs for a read of seven members (measured).
To find the slowest 1% over many machines, accounts are summed by bucket of latency. To keep the slowest few of each machine would have been wrong whenever one machine has most of them.

The first run blamed full lines for nearly all of its tail. Its slowest reads were all due within one second, in which the machine had stalled, and the burst that followed did fill the lines. So a stall of the delay line's probes is now looked at first.

## An ordinary day

In the three networks the block that is read most is also written most, and a tenth of the peers die. [`everyday`](../docs/scenarios/everyday.toml) has the mix that we expect in use. Sixty peers cannot lose less than one, so it overstates deaths threefold, and rotation far more.
At first it failed, because its leaver had not left within the three minutes that the lab allows. No leaver could have: with the public timers it keeps its copies for a day. So it is now switched off after a minute. That form has passed once, with 15 peers.
The figures are of the first form. In one run on 32 idle cores, read p99 was 178 ms up to 64 KB and 373 above, no call missed, and every seat was whole after 52 s.

## What the lab's own process costs

In `town` on 32 cores it takes about 60 ms of processor for each call, and on four cores, with 15 peers, about 24. On 32, two fifths go on Go's scheduler, which wakes and parks threads, and a third on passing packets (profiled with the ticks below).

| tried; one short run each | ms a call | |
|---|---|---|
| Packets are handed over in ticks of 0.5 ms (`3586fea5`) | about 57 | Taken out. In `world` the line's median lateness was 1.6 ms, against 1.0 without. |
| The process keeps to eight threads once the load starts | 51, against 68 just before | Not in yet. The host was contended, and `world` takes 7.6 cores, so eight might void it. The line's p99 was 2.7 ms against 18, so try it again first. |

The emulator now polls all the devices from a few threads of raised priority. In a short `town` on ten cores, the line's p99 went from 10,879 ms to 631 with the polling, and to 77 with the priority.
Those are single runs on a busy machine, and a build ran beside the first, so they show only the direction.

## What failed, and our wrong guesses

- We expected the old product to be slow in `home` and `world`, but to pass. We first allowed repair five minutes, and it had not ended when we stopped those runs, two and four minutes after the storm. The runs now stop in about four minutes whatever repair does.
- Founding took 38 s, most of it waiting for a heartbeat to tell the peers of the owner's collection. Registering before the peers start made it 5 s.
- A missed read has no size, so every miss used to count among the small reads. It now counts under the size that it should have returned.
- Sixty peers do not fit on four cores: the line's p99 was 340 ms. Half of the lab's own processor time goes on passing packets. A busy host does the same harm, and spoiled two rounds of our measurements.
- One run of `world` reported 53 violations, and our summary had kept only their number. The summary now names the promises, and [later runs showed the likely cause](many-reads.md).

## `town` under the mended lab

These ran in turn on 32 quiet cores. `db37e047` is `7748687b` with the mended lab; its ledger seats the peers otherwise, so a seed does not give it the same cohorts. `5a76da7e` is the same for `8cba73ef`, and was not timed.
Pairs are p50 and p99, in ms. No read missed, and no run was void.

| commit | seed | small reads | large reads | damaged, p99 | p99.9 | unconfirmed; outside three dead | reads with three dead | writes | writes missed | repair |
|---|---|---|---|---|---|---|---|---|---|---|
| `db37e047` | 600101 | 123; 231 | 195; 647 | 483 | 934 | 0.8%; 0.6% | 18 | 688; 1,835 | 1 of 842 | 60 s |
| `f0a74dfb` | 600101 | 122; 203 | 178; 324 | 336 | 393 | 1.2%; 0.6% | 43 | 274; 918 | 3 of 855 | 61 s |
| `db37e047` | 600102 | 123; 279 | 195; 713 | 762 | 991 | 3.5%; 0.9% | 248 | 729; miss | 14 of 1,246 | 93 s |
| `f0a74dfb` | 600102 | 121; 209 | 182; 360 | 348 | 446 | 1.0%; 1.0% | 0 | 274; 745 | 0 of 969 | 66 s |
| `db37e047` | 600103 | 123; 221 | 195; 614 | 365 | 786 | 1.6%; 1.0% | 44 | 688; 1,671 | 1 of 1,073 | 74 s |
| `f0a74dfb` | 600103 | 120; 178 | 178; 319 | 332 | 385 | 2.2%; 0.8% | 90 | 270; 7,012 | 7 of 889 | 57 s |

The time of `f0a74dfb`'s reads went as follows. Figures are means in ms, as a range over the three runs. The times are measured, and the lab infers the causes.

| | all | the limit | route | heads | bytes | settling | computing | causes, over all three runs |
|---|---|---|---|---|---|---|---|---|
| small, typical | 119 to 121 | 101 | 52 | 55 to 58 | 7 to 8 | 0 | 4 | |
| small, slowest 1% | 194 to 253 | 101 | 52 to 58 | 86 to 149 | 17 to 37 | 13 to 24 | 5 to 6 | of 90: a full line 30, a liar 23, a handover 17, a dead member 9 |
| large, typical | 176 to 180 | 118 | 52 | 53 to 54 | 64 to 68 | 0 | 6 | |
| large, slowest 1% | 350 to 406 | 120 | 52 to 54 | 70 to 92 | 189 to 268 | 5 to 6 | 9 to 11 | of 125: a handover 52, a full line 47, a liar 14, a dead member 8 |

So the tail of small reads is in the wait for heads, and that of large ones in the bytes.

## `home` under the mended lab

These ran in the same way. One run of `94d1d102` was void, so they are too few to replace the figures of the manual. None had a violation.

| commit | seed | small reads | large reads | damaged, p99 | p99.9 | reads missed | unconfirmed | writes | writes missed | repair |
|---|---|---|---|---|---|---|---|---|---|---|
| `db37e047` | 600201 | 190; 1,008 | 1,556; miss | miss | miss | 166 of 9,366 | 4.1% | 2,392; miss | 24 of 1,245 | late |
| `94d1d102` | 600201 | 172; 426 | 508; 2,884 | 3,080 | 4,784 | 0 of 9,366 | 3.9% | 1,024; 7,078 | 6 of 1,245 | **not seen to end** |
| `db37e047` | 600202 | 207; 7,668 | 1,409; miss | miss | miss | 238 of 9,154 | 3.6% | 2,425; miss | 82 of 1,197 | late |
| `94d1d102` | 600202 | void | | | | | | | | **not seen to end** |
| `db37e047` | 600203 | 193; 1,130 | 1,294; 10,093 | 9,306 | miss | 51 of 9,075 | 1.4% | 2,163; 6,619 | 3 of 1,185 | 112 s |
| `94d1d102` | 600203 | 172; 373 | 467; 2,523 | 975 | 3,539 | 0 of 9,075 | 0.9% | 1,008; 8,520 | 9 of 1,185 | 97 s |

Where the last release's repair was late, it ended within a minute. The new one's did not end while the lab waited, and we have not traced that. None of its missed writes was in a cohort with three dead.

## The runs behind earlier figures

[performance.md](../docs/performance.md#three-networks) gives the method. Every run of that comparison is here, in order. Pairs are p50 and p99 in ms, but the delay line's lateness is p99 and p99.9.
`7df0df12` does not void its own runs, so we applied the same bounds to its lateness.

| | commit | seed | small reads | large reads | damaged, p99 | p99.9 | reads missed | unconfirmed | writes | writes missed | repair | lateness |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `town` | `7df0df12` | 641851 | 121; 211 | 188; 573 | 467 | 819 | 0 of 6,496 | 0.6% | 647; 1,606 | 0 of 829 | 60 s | 3.5; 7.3 |
| `town` | `9e5e5842` | 641851 | 121; 207 | 174; 291 | 295 | 365 | 0 of 9,187 | 3.2% | 279; 5,308 | 7 of 1,179 | 110 s | 6.4; 17.7 |
| `town` | `7df0df12` | 641852 | 122; 250 | 195; 713 | 705 | 860 | 0 of 6,762 | 1.8% | 680; 2,130 | 5 of 854 | 63 s | 3.3; 7.6 |
| `town` | `9e5e5842` | 641852 | 121; 186 | 178; 311 | 291 | 422 | 0 of 6,535 | 3.8% | 279; miss | 20 of 825 | 55 s | 8.7; 18.9 |
| `town` | `7df0df12` | 641853 | 121; 209 | 197; 705 | 631 | 999 | 0 of 7,418 | 0.6% | 696; 1,770 | 1 of 958 | 70 s | 4.4; 9.3 |
| `town` | `9e5e5842` | 641853 | **void** | | | | | | | | | 22.3; 42.5 |
| `home` | `7df0df12` | 641861 | 195; miss | 1,245; miss | miss | miss | 238 of 9,184 | 3.5% | 2,490; miss | 54 of 1,235 | 365 copies left after 128 s | 8.3; 19.7 |
| `home` | `9e5e5842` | 641861 | 170; 291 | 504; 3,244 | 3,211 | 4,588 | 0 of 9,184 | 4.2% | 1,147; miss | 34 of 1,235 | 417 copies left after 125 s | 5.4; 23.0 |
| `home` | `7df0df12` | 641862 | 191; miss | 1,835; miss | miss | miss | 456 of 9,262 | 2.2% | 2,228; 7,275 | 4 of 1,165 | 67 copies left after 116 s | 7.9; 16.9 |
| `home` | `9e5e5842` | 641862 | 164; 287 | 475; 2,916 | 2,818 | 4,391 | 0 of 9,262 | 2.5% | 975; 6,160 | 4 of 1,165 | 346 copies left after 124 s | 13.6; 43.0 |
| `home` | `7df0df12` | 641863 | 197; 10,093 | 1,966; miss | miss | miss | 348 of 9,148 | 1.7% | 2,458; miss | 13 of 1,265 | 110 s | 10.5; 22.0 |
| `home` | `9e5e5842` | 641863 | **void** | | | | | | | | | 235.5; 557.1 |
| `world` | `7df0df12` | 641871 | 356; 836 | 565; 3,637 | 2,589 | 4,915 | 0 of 9,347 | 3.9% | 2,720; miss | 281 of 1,206 | 400 copies left after 130 s | 5.6; 14.8 |
| `world` | `9e5e5842` | 641871 | 209; 430 | 356; 959 | 827 | 1,212 | 0 of 9,347 | 2.6% | 1,049; miss | 143 of 1,206 | 812 copies left after 130 s | 5.2; 15.4 |
| `world` | `7df0df12` | 641872 | **void** | | | | | | | | | 21,758.0; 23,330.8 |
| `world` | `9e5e5842` | 641872 | 219; 455 | 373; 1,081 | 1,065 | 1,327 | 0 of 9,240 | 4.4% | 1,425; miss | 58 of 1,244 | 393 copies left after 129 s | 5.6; 28.2 |
| `world` | `7df0df12` | 641873 | 348; 1,180 | 565; 4,391 | 2,556 | 5,964 | 0 of 9,175 | 3.7% | 2,687; miss | 165 of 1,193 | 603 copies left after 129 s | 4.9; 8.6 |
| `world` | `9e5e5842` | 641873 | **void** | | | | | | | | | 876.5; 1,359.9 |

In `home`, every run but the third of `7df0df12` failed because repair was late. The lab allows 30 s after the faults. `7df0df12` needed 61 and 37 s. `9e5e5842` needed 51 s in its first run, and had not finished when the lab gave up on its second.

In `world`, repair ended in no valid run. The first run of `7df0df12` also broke `survives` four times: final reads were refused, since nobody served the bytes. We did not check whether the bytes were lost or only slow. No other run had a violation.

In each void run the virtual processors had waited long for the host's, from 119 to 1,826 s in all.

We did not trace the missed writes and unconfirmed reads of `town`. A seed does not fix the seats, so the two runs of a pair lose different members. In two of three replays on another machine (one full and void, two short), a busy cohort lost three or four members at once. In the valid one of those two, that cohort had all 4 missed writes and 19 of the 24 unconfirmed reads. So chance may explain the rise, but that is not shown.

### Processor time

`lanternlab bench` followed each run of `town`. Pairs are CPU-ms a call, and calls a second. The last column is how long the virtual processors waited for the host's, over `town` and the benchmark together.

| commit | get 4 KB | get 512 KB | get-first 4 KB | get-first 512 KB | put 4 KB | put 512 KB | waited |
|---|---|---|---|---|---|---|---|
| `7df0df12` | 0.808; 23,812 | 3.635; 5,043 | 1.040; 13,188 | 4.293; 4,238 | 6.49; 3,802 | 53.3; 252 | 7 s |
| `9e5e5842` | 0.859; 22,844 | 3.541; 4,816 | 1.227; 12,723 | 3.831; 3,911 | 7.70; 3,224 | 33.6; 564 | 5 s |
| `7df0df12` | 0.808; 24,274 | 3.536; 5,067 | 1.117; 12,962 | 4.122; 4,504 | 6.54; 3,735 | 51.0; 474 | 3 s |
| `9e5e5842` | 1.392; 8,262 | 4.057; 3,339 | 2.233; 4,798 | 4.499; 2,981 | 13.41; 957 | 136.3; 122 | 225 s |
| `7df0df12` | 0.883; 21,622 | 3.900; 4,600 | 1.206; 12,514 | 4.385; 3,612 | 6.98; 3,412 | 53.5; 301 | 57 s |
| `9e5e5842` | 0.853; 22,341 | 3.520; 4,570 | 1.297; 11,759 | 3.847; 3,897 | 8.40; 2,756 | 34.4; 520 | 119 s |

### Before the last tuning

These were made in the same way. None was void.

| | commit | seed | small reads | large reads | damaged, p99 | p99.9 | reads missed | unconfirmed | writes | writes missed | repair | lateness |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `town` | `7df0df12` | 927301 | 121; 211 | 188; 623 | 639 | 770 | 0 of 8,368 | 1.0% | 680; 1,638 | 0 of 1,096 | 82 s | 4; 8 |
| `town` | `ff68e7a2` | 927301 | 122; 188 | 176; 340 | 356 | 455 | 0 of 8,293 | 0.5% | 279; 803 | 0 of 1,085 | 81 s | 12; 36 |
| `town` | `7df0df12` | 927302 | 122; 229 | 193; 713 | 721 | 1,081 | 0 of 6,413 | 0.5% | 672; 1,737 | 1 of 855 | 60 s | 4; 7 |
| `town` | `ff68e7a2` | 927302 | 121; 188 | 180; 344 | 344 | 447 | 0 of 6,695 | 3.2% | 270; 852 | 1 of 887 | 63 s | 7; 24 |
| `town` | `7df0df12` | 927303 | 120; 213 | 188; 705 | 778 | 991 | 0 of 9,130 | 0.3% | 688; 1,720 | 0 of 1,243 | 108 s | 4; 7 |
| `town` | `ff68e7a2` | 927303 | 121; 176 | 176; 320 | 291 | 397 | 0 of 6,491 | 0.8% | 270; 811 | 4 of 863 | 56 s | 7; 36 |
