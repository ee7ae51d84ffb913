# Contests: liars that know no script

## What ships

`lanternlab sim --contest` plays runs in which up to f members lie at random from start to end, and every honest call must still succeed. [The lab's guide](../docs/lab.md#contests) describes them.

## The problem

At `b1b6fac` the simulator passed thousands of fresh seeds, and found none of the bugs that a review then did. Its liars answered at once with a few stock lies, all its peers were equally far away, and it asked for progress only after the faults had ended.

## Why a second kind of run

The older runs judge safety under faults far beyond f, where no call need succeed. Progress can be judged only within f. Adding to those runs would also have changed what each of their seeds means.

## What they find

Ten bugs were planted again by undoing their fixes, and eight are caught. A plant counts only if the test that first showed the bug fails with it, and the seed that catches it passes without it. `TestPlantedBugsAreCaughtInContests` checks both.
The table gives the first seed that caught each at `331c7a7`, counting from 1. Any change to the protocol or the gang deals the seeds anew, so the hunt may take up to 10,000.

| bug | seed | how it showed |
|---|---|---|
| [protocol-2](bugs/protocol-2.md) | 6 | A false condition held. |
| [protocol-3](bugs/protocol-3.md) | 233 | A write failed. |
| [protocol-7](bugs/protocol-7.md) | 5 | A write failed. |
| [protocol-8](bugs/protocol-8.md) | 6 | A write was outbid until its time ran out. |
| [protocol-15](bugs/protocol-15.md) | 2 | A log could not be confirmed. |
| [transport-2](bugs/transport-2.md) | 277 | A read returned an older revision. |
| [repair-5](bugs/repair-5.md) | 117 | A former member never released its copy. |
| [repair-11](bugs/repair-11.md) | 77 | A member compared with a liar over and over, and with nobody else. |

No move is written for one bug, but the gang and the judge were strengthened with these ten in view. What helped was to draw new habits for each of many calls, to keep to a few sorts of move at a time, to favour fields that the truth leaves empty, and to give some blocks a long history.
A liar that pages for ever has to know each kind of page, or its second would be refused.

In the fixed code they found [sim-1](bugs/sim-1.md), [sim-3](bugs/sim-3.md), [sim-4](bugs/sim-4.md) and [sim-5](bugs/sim-5.md).

| commit | kind | fresh seeds | from | violations |
|---|---|---|---|---|
| `86d62fe` | contests | 2,000 | 7000001 | sim-3 and sim-4 |
| `331c7a7` | contests | 4,000 | 7100001 | sim-5 |
| `331c7a7` | the older runs | 3,000 | 7200001 | none |
| `6dd74e4` | contests | 2,000 | 7300001 | none |
| `6dd74e4` | the older runs | 500 | 7400001 | none |

That is three bugs in 8,000 contests, so more seeds may well find more. No one commit has yet passed 10,000.

## What they miss

They have not caught protocol-1 or repair-10, each of which takes several particular answers in a row. Two thousand seeds were tried for each with an earlier gang, and 500 for protocol-1 with one that was nearly the present one.
A reply arrives whole or not at all, so no liar can trickle one. The stewards are honest, there is one block, and no two honest calls overlap.
A write is excused if an honest member has no room for it under the quota, or for an unfinished write that it might have to finish first. Progress is not judged while the gang's writer is still allowed to write.
