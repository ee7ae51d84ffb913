# The order of CI's jobs

**What ships.** `.ci/run` has one list of jobs, each with a number of cores that it gets to itself. Whenever cores are free, the first jobs that fit start.
A package that starts networks has a job of its own, and runs at most one test for each core. One that goes by the clock should get about twice the cores that it keeps busy. Ten jobs that judge a pace run last, [alone or two at a time](#a-host-that-is-busy-for-hours).
Each job's heading says when it began, how long it took and how much processor time it used. Its last line says for how long its cores were full, and how much of their time the host kept. The gist of each failure is repeated at the end. No test is ever run again.

## The problem

CI refused two submissions in a row, for five tests. An independent study ran four of them on `df229703`, alone and starved.

| test | failed alone | failed starved | at fault |
|---|---|---|---|
| the crowd of three times | 0 of 2 | 2 of 2 | its lane |
| adjacent releases | 1 of 2 | 1 of 2 | [the test](bugs/outside-400.md) |
| a copy that returns from a lost term | 0 of 2 | 3 of 8 | [the test](bugs/outside-401.md) |
| planted bugs in contests | 0 of 1 | 0 of 1 | not shown |

The old script shared out the cores, but did not bound the work on them. One lane of 16 ran five packages of up to 16 tests each, many with a dozen processes, and the load average reached 283.
The crowd's delay line ran 2.8 s late there, where 20 ms make a run void.

## Options

| option | verdict |
|---|---|
| Keep the three phases, and run networks four at a time | Not tried. Each phase waits for its slowest job, and the check from outside alone would take near an hour (calculated). |
| Run the jobs that have no clock in the kernel's idle class, on the others' cores | Tried in [the work that was set aside](set-aside.md), where seven timed tests failed. A busy host holds up every core of a machine that asks for more than it gets. |
| Keep the tests' files in memory | Not taken. Syncs would cost nothing, which changes the timing of every fault test. |
| **One list, with cores for each job** | Chosen. |

A void run on real packets now says so first. It is still judged by the same limits, and is neither skipped nor repeated.

## Repeats

The two tests that were replaced each passed 20 runs of 20, with four networks at a time on five cores of a busy machine. That is less than CI gives them.

## Whole runs

With the machine to itself, `b5d15bdd` took 31 minutes, and failed only by [outside-404](bugs/outside-404.md). For five minutes the host took up to a third of the processors' time, and the load average passed 400, so the bound on the work is still loose.
An earlier run shared its cores with other work. Two runs on real packets were void there, and four more tests failed that passed in the later run. It also found [a true fault](bugs/verdict-385.md).

## A third refusal

CI then refused `7d355f82`, on a host that took 42 minutes for those 31. Three tests failed, and only the first one's message was kept.

| test | cause | before | after |
|---|---|---|---|
| reads at home | It keeps 3.0 to 3.3 of its four cores busy here, so a slower host fills them. CI's delay line was 397 ms late at p99. It now has eight. | 15 ms late on four cores, beside other work | under 3 ms on eight, with another seed |
| old proofs after a steward is added | probably [stewards-540](bugs/stewards-540.md) | 2 of 63 runs failed | 0 of 123 |
| two short absences | [outside-521](bugs/outside-521.md) or [archive-520](bugs/archive-520.md) | 2 of 7 starved runs failed | 0 of 25 |

Our wrong guess was that cores of its own were enough for a job. It needs spare ones too. The check from outside had 14 for twelve networks, a compiler and nine scenarios that start together, and is now five jobs.
The same hunt found [repair-541](bugs/repair-541.md), once in about 140 runs.

`6ac3b040` then passed in 31 minutes. Of the jobs that start networks, only the storms had their cores full for over 20 s.
On that commit, each with the cores that CI gives it and about three others beside it, the crowd passed 20 runs of 20. The tests of reads at home, repair on a household's line, `where` on slow lines, orderly restarts and dropped UDP each passed 10 of 10. On `844af5c7`, `town` and `cold` each passed 10 of 10, with as many cores as CI gives them, on a busy machine. `home` and `world` have not been repeated.

## A host that is busy for hours

For a whole day the host kept a quarter to a third of the processors' time, and the seven timed jobs, which then ran together and first, failed in every run: four of them in the last two. Three more tests with tight limits failed among the rest.

**Our wrong guess was that this was other tenants' load, which we could only wait out.** It grows with what the machine itself asks for. Each row is one run, within ten minutes of the others.

| what ran | the host kept | `TestAReadTakesAboutOneRoundTripThroughEveryInterface` |
|---|---|---|
| 32 loops that never sleep | 5 to 13% | |
| the seven timed jobs, on about 14 cores | 21 to 33% | failed: at best 159 ms for 1 MiB |
| that test alone, on 1.5 cores | 5% | passed: 87 ms |

| option | verdict |
|---|---|
| Skip or repeat a test whose cores were taken | Not taken. It would then prove nothing on such a host. |
| Run everything on a few cores | It would take hours. |
| **Run the timed jobs alone or in pairs** | Chosen. It adds about a quarter of an hour. No limit, load or seed has changed. |

## Restarts of all the stewards

CI refused one more submission for [stewards-5000](bugs/stewards-5000.md). Starving the test did not show it. Keeping its homes in memory did, since a stop then falls between two stewards' commits more often.
After the fix we ran each test in a process and a network namespace of its own, ten or more at once on four cores, mostly with the homes in memory (measured).

| repeated | runs | failures |
|---|---|---|
| each test of `internal/steward`, seven times | 651 | 1 |
| each test of `internal/steward/comet`, twice | 158 | 0 |
| eight restarts, wipes or added stewards in a row, at random moments of a block | 74 | 0 |
| `TestVerdictAndErrorsTellTheTruthAsNodesDie` | 16 | 1 |

The first failure was `TestStewardWithAFlippedBitSaysSoAndCatchesUp`, which then failed once more in 79 runs. Its steward had fetched a checkpoint, and the bit was flipped in the data that this had replaced, which nothing reads. The test now leaves that folder out.
In the second, a write was saved long after two stewards of four had been paused. The shell that had begun the run in the background ended just then, and a paused process that we watched was woken in that case. So the stewards were very likely running again. Start such runs with `setsid`.

## What is left

A disk that takes a second over each sync stops every network on it from agreeing on blocks. In two such spells, three runs failed: the test of an added steward twice, and `TestASecondHistoryStopsWhenAPeerShowsTheLaterCouncil` once.
In one of them the newcomer went on restarting consensus for a minute, which was not traced. Nor was one failure of `TestVerdictAndErrorsTellTheTruthAsNodesDie`, which then passed 20 times of 20.
