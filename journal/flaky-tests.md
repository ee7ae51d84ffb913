# Tests that fail by chance

**What ships.** A test that fails is never simply run again. We find the cause, and mend the system or replace the test with [one as strict](review.md#how-changed-tests-are-checked).
Tests take their ports from [below the ephemeral range](../internal/base/ports/ports.go), and a failed scenario or `up` keeps its nodes' logs.

The figures are measured, on commits before `753a175`.

## The problem

One test failed once in CI, on a state that its random load seldom leaves. We wanted to know how many more there were of that kind.

## Repeating, or reading?

We did both. We repeated the tests that use processes, sockets or clocks for 80 minutes, on two or three overloaded cores.

| repeated | runs | failures |
|---|---|---|
| `e2e` | 9 | 0 |
| `e2e/outside`, without `-long` | 8 | 0 |
| `cmd/lanternpost` | 8 | 1, in which `leave` hung in a cohort of one. That was a new bug. |
| each built-in scenario, at `--cores 2` | 5 | 0 |
| everything, with `-race -short` | 2 | 2: the same hang, and a starved network |

So few runs cannot show a failure of one in a hundred. Reading the tests found more.

| where | how it could fail | what we changed |
|---|---|---|
| the transport and the stewards | A test closed a port that the system had picked, and listened on it again. Meanwhile any other socket could be given it. | They take ports that the system never picks. |
| the benchmark | Its test insists that the servers used some processor time, which was read in ticks of 10 ms. With the run cut to 10 ms, it failed 4 times of 6. | The benchmark reads each process's own clock. The unchanged test failed 0 times of 6. |
| the lab's runner | A liar had to have nothing to sign, which was true only if a write took under 1.5 s. | There are two runs, and the liar's has no write. |
| the scenario `cold` | A liar might not be audited in time. | Audits [take turns](promise-tests.md#a-liar-whom-nobody-happened-to-ask). |

## Our wrong guesses

- **That CometBFT's timers made one `up` in about 200 take 30 s.** We could not make them fire. The likelier cause is a busy disk, since a founding waits for over 200 syncs in a row.
  With every sync delayed by 0, 50, 100 and 200 ms, it took 3.5, 13.5, 25 and 48 s. On a quiet disk, the slowest of 301 foundings took 4.6 s. That run's logs were lost, so the cause is not proven.
- **That `go test`'s cache might hide a change to the programs that tests start.** It does not. Those tests run their own binary as the nodes, or walk the source tree before they build.

## What is left

- **A starved network is slow to resume.** Under the race detector, with a third of a core each, two of three networks of 16 processes ran out of time in their handovers, and had not resumed two minutes later. With two cores to itself, the test passed 3 times of 3.
- **The test of `headroom` can fail under `-count`,** because earlier rounds live on and set the same knob. It did so once in 25, and never in 1,000 separate processes.
- **Two tests on real packets fail while a virtual machine's host is busy.** With about a fifth of the processors' time taken by the host, and seven other jobs beside it, `TestReadsAtHomeRarelyMiss` missed 665 and 444 of 2,329 reads, and once the upload in `TestRepairLeavesTheLineFitToUse` had 9 Mbit/s where it needs 10. On a calmer machine, the scenario with that test's seed missed 6 and 0 reads at `53621f6`, and 1 and 10 at `0eb5235`. So `.ci/run` runs those two before the other busy jobs. Their limits, loads, seeds and four cores are as they were.
