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

## The runs behind the present figures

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
