# Who gets an overloaded cohort's processors

**What ships.** Reads come first, and writes get what they leave. The aim was that each keeps 80% of its peak. **Reads do, and writes do not.** We built a version that meets the aim in the simulator, and did not keep it.

## The problem

When reads and writes are scaled up together past saturation, saved writes fall to between a quarter and a few percent of their peak. `7df0df12` [does the same](../docs/performance.md#overload).

We guessed that work was being wasted, by members who each serve other writes, or serve callers who have given up. Some is: where reads leave time for 16 writes a second in the simulator, 10 are saved.
But writes alone, at five times saturation, keep their whole peak. They fall only beside reads, and do so by three rules [that we chose](load.md):

- A member's queue gives reads a weight of 16 and proposals 2, and prices a proposal at 25 reads. So it serves one proposal for 200 reads.
- A warned read raises its caller's pressure on writes 6.5 times as much as that on reads, which soon leaves one write in 64.
- A caller that writes holds no read back for the first three units of pressure.

In the usual mix of 7.5 reads to a write, reads take about a fifth of a saturated processor. At five times that load they want all of it. So writes can keep their peak only if reads that could have been served are refused.

## Options

These are **simulated**, with one seed: 100 clients, and members with time for 2,000 reads or 66 writes a second. The mix saturates them at 375 reads and 50 writes. A cell has the reads and the writes that succeeded in a second, over the last 12 s of 20, and then the p99 of those reads in ms.
All are in `efd7d002`, where `TestZZ` in `internal/lab/sim` runs them with the settings in its environment.

| option | settings | at saturation | twice | five times |
|---|---|---|---|---|
| **Reads first** | none | 379, 43; 27 | 754, 31; 30 | 1,725, 7; 1,222 |
| Callers treat both alike | `X=1 WF=0` | 379, 43; 27 | 754, 31; 30 | 1,634, 7; 405 |
| Writes weigh 16 times more | `WW=32 CW=128` | 379, 43; 120 | 749, 31; 432 | 1,682, 9; 952 |
| Both alike, and writes weigh 32 times more | `X=1 WF=0 WW=64 CW=256` | 356, 46; 815 | 388, 43; 1,297 | 365, 42; 1,603 |

Neither change does much alone, and together they meet the aim. But at twice saturation they refuse half of the reads, where now none is refused, to save 12 more writes a second. Reads at peak load are the main job, so we kept them first.

A middle way, with both alike and twice the weight (`X=1 WF=0 WW=4 CW=16`), is no better a bargain. We **measured** it beside what ships, once each, with seven real peers on one core:

| reads and writes offered | reads first | the middle way |
|---|---|---|
| 1,500 and 200 | 1,453 and 36 | 1,160 and 54 |
| 3,000 and 400 | 1,969 and 9 | 885 and 32 |

## Refusing earlier

A write whose proposal is refused has an unknown outcome, since some member may have kept it. We tried to make those plain refusals. The figures are for writes alone at five times saturation.

| trial | settings | saved, and unknown, in a second: simulated | measured, once |
|---|---|---|---|
| as shipped | none | 51, 38 | 122, 57 |
| A throttled writer first asks for a permit, which queues with the proposals and is refused before them. | `P=1` | 50, 11 | 38, 9 |
| And accounts are served in order of arrival, within 16 proposals. | `P=1 Q=16` | 53, 2 | not run |
| And no proposal is refused before 0.375 s. | `P=1 Q=16 R=170` | 53, 0 | not run |

**The simulator misled us.** On real processes the permits cost two thirds of the writes, and a third beside reads. We did not find out why, and kept none of these. Serving in order of arrival would also put a light writer behind a flood.

## Floods

[outside-120](bugs/outside-120.md) looks the same from inside. The flood and the reads fill the core, reads are warned, and clients hold their writes back. In one traced run that was 1,972 of the 2,127 writes that missed.
In one later pair of runs on a very busy machine, 70% of the writes missed, and 69% at `7df0df12`. So did 26% and 37% of the reads.
