# Contests: liars that know no script

## What ships

`lanternlab sim --contest` plays runs in which up to f members lie at random from start to end, and every honest call must still succeed. [The lab's guide](../docs/lab.md#contests) describes them.

## The problem

At `b1b6fac` the simulator passed thousands of fresh seeds, and found none of the bugs that a review then did. Its liars answered at once with a few stock lies, all its peers were equally far away, and it asked for progress only after the faults had ended.

## Why a second kind of run

The older runs judge safety under faults far beyond f, where no call need succeed. Progress can be judged only within f. Adding to those runs would also have changed what each of their seeds means.

## What they find

Bugs were planted again by undoing their fixes. The table gives the first seed that caught each, counting from 1.

| bug | seed | how it showed |
|---|---|---|
| [protocol-2](bugs/protocol-2.md) | 700 | A false condition held. |
| [protocol-3](bugs/protocol-3.md) | 40 | A write was pushed beyond the last seq, and failed. |
| [protocol-7](bugs/protocol-7.md) | 14 | A large write failed. |
| [protocol-8](bugs/protocol-8.md) | 11 | A write failed. |
| [repair-5](bugs/repair-5.md) | 127 | A former member never released its copy. |

In the fixed code they found [sim-1](bugs/sim-1.md).

## What they miss

Two thousand seeds did not catch protocol-1 or repair-10, each of which takes several particular answers in a row. We have no faithful plant yet for protocol-15, transport-2 or repair-11.
A reply arrives whole or not at all, so no liar can trickle one. The stewards are honest, and there are no quotas.
