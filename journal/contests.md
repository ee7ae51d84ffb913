# Contests: liars that know no script

## What ships

`lanternlab sim --contest` plays runs in which up to f members lie at random from start to end, and every honest call must still succeed. [The lab's guide](../docs/lab.md#contests) describes them.

## The problem

At `b1b6fac` the simulator passed thousands of fresh seeds, and found none of the bugs that a review then did. Its liars answered at once with a few stock lies, all its peers were equally far away, and it asked for progress only after the faults had ended.

## Why a second kind of run

The older runs judge safety under faults far beyond f, where no call need succeed. Progress can be judged only within f. Adding to those runs would also have changed what each of their seeds means.

## What they find

Ten bugs were planted again by undoing their fixes, and all are caught. A plant counts only if the test that first showed the bug fails with it, and the seed that catches it passes without it. `TestPlantedBugsAreCaughtInContests` checks both.
Any change to the protocol or the gang deals the seeds anew, so what matters is how often a seed catches a plant. The table gives the first seed at `ae67fc3`, counting from 1, and the rate on fresh seeds where that was measured.
The rarest takes about 200 seeds, and the hunt allows 10,000. At `ae67fc3` both hunts together took 23 minutes of processor time.

| bug | first seed | fresh seeds that caught it | how it showed |
|---|---|---|---|
| [protocol-1](bugs/protocol-1.md) | 695 | 10 of 700, with a longer drill than then | A write was saved on the word of too few members. |
| [protocol-2](bugs/protocol-2.md) | 19 | 4 of 829 | A false condition held. |
| [protocol-3](bugs/protocol-3.md) | 73 | 11 of 600 | A write failed. |
| [protocol-7](bugs/protocol-7.md) | 4 | | A write failed. |
| [protocol-8](bugs/protocol-8.md) | 19 | | A write was outbid until its time ran out. |
| [protocol-15](bugs/protocol-15.md) | 1 | | A log could not be confirmed. |
| [transport-2](bugs/transport-2.md) | 35 | 20 of 600, with a drill about twice as long as now | A read returned an older revision. |
| [repair-5](bugs/repair-5.md) | 734 | 16 of 600, with a departure that was added since | A former member never released its copy. |
| [repair-10](bugs/repair-10.md) | 114 | 6 of 829 | The fetch job panicked. |
| [repair-11](bugs/repair-11.md) | 6 | 16 of 600, with a drill about twice as long as now | A member compared with a liar over and over, and with nobody else. |

No move is written for one bug, but the gang and the judge were strengthened with these ten in view. What helped was to draw new habits for each of many calls, to keep to a few sorts of move at a time, to favour fields that the truth leaves empty, and to give some blocks a long history.
Several bugs are found often enough only in the drills. Their settings and odds were chosen with those bugs in view, though the gang's answers in them are still drawn at random.
A liar that pages for ever has to know each kind of page, or its second would be refused.

In the fixed code they found [sim-1](bugs/sim-1.md), [sim-3](bugs/sim-3.md), [sim-4](bugs/sim-4.md), [sim-5](bugs/sim-5.md), [sim-7](bugs/sim-7.md), [sim-8](bugs/sim-8.md), [sim-14](bugs/sim-14.md) and [sim-20](bugs/sim-20.md).

| commit | kind | fresh seeds | from | violations |
|---|---|---|---|---|
| `86d62fe` | contests | 2,000 | 7000001 | sim-3 and sim-4 |
| `331c7a7` | contests | 4,000 | 7100001 | sim-5 |
| `331c7a7` | the older runs | 3,000 | 7200001 | none |
| `6dd74e4` | contests | 2,000 | 7300001 | none |
| `6dd74e4` | the older runs | 500 | 7400001 | none |
| `36f2395` | contests | 6,000 | 20000000 | none |
| `36f2395` | the older runs | 1,500 | 20000400 | [sim-6](bugs/sim-6.md), in the judge |
| `4b404fe` to `f338447`, eight commits | contests | 5,600 | 20007500 | sim-8, and [sim-13](bugs/sim-13.md) in the judge |
| the same | the older runs | 1,400 | 20007900 | none |
| up to `e32f733`, with trickles and drills | contests | 4,000 | 20014000 | sim-13, twice |
| the same | the older runs | 900 | 20014400 | none |
| `caf41fd` | contests | 3,000 | 21000000 | sim-14 |
| `caf41fd` | the older runs | 500 | 21100000 | none |
| `5e3d12f` | contests | 800 | 22000000 | none |
| `c581b7d` | contests | 10,000 | 70105001 | sim-20, at 70111656 |
| `c581b7d` | the older runs | 10,000 | 70205001 | none |
| `c581b7d` | contests | 2,400 | 81000001 | none |
| `1034897` to `87cb109`, thirteen commits | contests | 10,400 | 81002401 | none |
| `e2831dd` to `2d21ace`, five commits | contests | 3,800 | 81012801 | none |
| `e2831dd` | the older runs | 600 | 82000001 | none |
| `ed3f5c1` | contests | 4,000 | 85000001 | none |
| `bc8f416` | contests | 10,000 | 86000001 | none |
| `3557a57` | contests | 10,000 | 93000001 | none |
| `db03cae` | contests | 10,000 | 94000001 | none |

From 20000000 to 22000000, 400 contests and 100 older runs took turns. A contest takes about 0.45 s of one core, and an older run 0.2 s. CI plays only fixed seeds.
Until `c581b7d`, one contest in several thousand found a bug, so more seeds may well find more.

After sim-20, 2,400 more contests were played with a gang that was changed for the purpose, and not kept. It had f liars always, and most of their answers came slowly, many just within some timeout.
None broke a promise, but the slowest calls were traced, and showed [sim-22](bugs/sim-22.md), [sim-23](bugs/sim-23.md) and [sim-24](bugs/sim-24.md). In the last 600, after those fixes, the slowest read or write within the quota took 8.4 s.

## What they miss

The stewards are honest, and there is one block. Honest calls overlap only in one drill, where progress is not judged. The gang has the key of a present writer or of a revoked one, and never both.
A call that waits until its 10 s are over, and then gives a true answer, counts as a success. `where` and `status` often do, since they wait for every member. Given 100 s, the slow gang held them for up to about 60 and 40 s. The next section has the bounds.
A write is excused if an honest member has no room for it under the quota, or for an unfinished write that it might have to finish first. The progress of writes is not judged while the gang's writer is still allowed to write.

## What a trickle can cost

These figures are from scripted members of one cohort, in made-up time. Without `--timeout` a call goes on while bytes move, so the default and a long timeout give the same. A member that sends nothing is given up after 3 s.

| call | a member that never finishes | one that finishes each answer just in time | the answer |
|---|---|---|---|
| `status` | 12 s | 62 s, over five questions | `degraded`, and still `damaged` with five others dead |
| `findings` | 30 s | 30 s | It has the others' findings, and counts one that never finishes as unanswered. |
| `where`, one block | 31 s | 31 s, and 87 s for two such members; 12 s more if one speaks of a later term | It names the other holders, and calls one that never finishes too slow. |
| `where`, 1,000 blocks in turn | 31 s, once | 8.6 hours, or 11.9 | It is true, but the wait is [verdict-61](bugs/verdict-61.md). |

The first three are the price of hearing honest members: a line of 1 Mbit/s needs 8.4 s for one largest copy, and a minute for seven. The others' questions do not wait meanwhile.
By the code, `status` can take 24 s more for each further 64 cohorts in which the member sits, and `where` asks again for a copy that broke off, which can add 31 s.
A shorter `--timeout` ends the wait. `status` then says that it ran out of time, and still shows the damage that it saw. But `where` called a folder's healthy files lost, which was [verdict-60](bugs/verdict-60.md).

If one honest member has no room under the quota, and two liars are silent or refuse for another reason, only four members go along. The write then tries until its deadline, whether that is 10 s or 100 s.
It ends as refused, or as of unknown outcome if its proposal has left, and both are true. If the two name the quota as well it ends at once, and with only one liar it is saved at once.
It cannot give up sooner, because it sees just the same when one liar pleads the quota and two honest members are briefly away. With those back after 4 s, the write was saved after 7.7 s.
Liars that trickle can stretch the default deadline, like that of any call, by at most 15 minutes.
