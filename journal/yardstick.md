# The yardstick

**What ships.** Latency is judged on three built-in scenarios, `town`, `home` and `world`: a storm on real packets, with readers who know the genesis and a few guides but not the block's cohort, and the timers of a public network.
[lab.md](../docs/lab.md#three-networks) describes them, and [performance.md](../docs/performance.md#on-sixty-machines) has today's figures, from sixty machines.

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

What is left to try is to poll all the devices from a few threads, and to let the kernel pass whole bursts through them.

## What failed, and our wrong guesses

- We expected the old product to be slow in `home` and `world`, but to pass. We first allowed repair five minutes, and it had not ended when we stopped those runs, two and four minutes after the storm. The runs now stop in about four minutes whatever repair does.
- Founding took 38 s, most of it waiting for a heartbeat to tell the peers of the owner's collection. Registering before the peers start made it 5 s.
- A missed read has no size, so every miss used to count among the small reads. It now counts under the size that it should have returned.
- Sixty peers do not fit on four cores: the line's p99 was 340 ms. Half of the lab's own processor time goes on passing packets. A busy host does the same harm, and spoiled two rounds of our measurements.
- One run of `world` reported 53 violations, and our summary had kept only their number. The summary now names the promises, and [later runs showed the likely cause](many-reads.md).
