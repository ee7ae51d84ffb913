# Tests that fail by chance

One test failed once in CI, on a state that its random load seldom leaves ([the outside check](outside-check.md) has it). So the tests that use processes, sockets or clocks were read for more of
the kind, and repeated for 80 minutes on two or three cores, two to four loops at a time, while the code was changing. Such overload shows what depends on speed. It does not show what takes many cores.

| repeated | runs | failures |
|---|---|---|
| `e2e` | 9 | 0 |
| `e2e/outside`, without `-long` | 8 | 0 |
| `cmd/lanternpost` | 8 | 1: `leave` hung in a cohort of one. A new bug and no chance, since fixed. |
| each built-in scenario, at `--cores 2` | 5 | 0 |
| everything, with `-race -short` | 2 | 2: the same hang; and starvation, below |

That few runs cannot show a failure of one in a hundred. What follows was found by reading.

## Fixed

| where | how it could fail | fix |
|---|---|---|
| `transport`, `datagram`, `steward` | They closed a port that the system had picked, and listened on it again. Meanwhile any other test's socket could be given it. Never seen to fail. | They take ports from below the ephemeral range, as local networks already did: `internal/base/ports`. |
| `lab/bench` | It insists that the servers used some CPU, which was read in ticks of 10 ms. A slow disk leaves few blocks to read, and no tick. With the duration cut to 10 ms it failed 4 runs of 6. | The benchmark reads each process's CPU clock: 0 of 6. The test is unchanged. |
| `lab/run` | A liar had to have nothing to sign, which was true only if a write took under 1.5 s. Never seen to fail. | Two runs in place of one: the liar's has no write, and the other must now pass outright. |
| `cold` | A liar might not be audited in time. | Audits [take turns](promise-tests.md). |

A failed scenario's folder is now kept by `.ci/run`, and a failed test of `up` shows its nodes' logs.

`go test`'s cache was suspected, and is honest. `e2e` and `cmd/lanternpost` run their own test binary as the nodes, and `e2e/outside` walks the source tree before it builds.

## Left

- **A starved network is slow to resume.** Under the race detector, on two cores shared with scenarios and other tests, `up` once gave up on resuming 16 processes after its 3 minutes. Its logs were lost.
  With a third of a core each, two of three such networks ran out of time in their handovers and went into incomplete terms, after a clean stop, and none had resumed two minutes later. With the two cores to itself the test passed 3 of 3, in about 32 s.
  In that same overloaded run `cmd/lanternpost` and `sim` overran `go test`'s 10 minutes.
- **One `up` in about 200 took 30 s, most likely for a busy disk.** Its logs were not kept, so that is not proven. But a founding waits for over 200 syncs, one after another: some 60 for the keys, and about 19 for each of nine blocks of the ledger.
  With `strace` delaying every sync by 0, 50, 100 and 200 ms, it took 3.5, 13.5, 25 and 48 s (one run each), and no sync there is ours to drop.
  Our first guess was the timers of 30 s in CometBFT's block sync, and we could not make them fire. On a quiet disk the slowest of 301 foundings took 4.6 s, and of 212 foundings and resumptions, most with nodes paused at random, 7.7 s.
  A steward that was held back for up to 5 s caught up within 4.9 s, 56 times of 56.
- **`headroom`'s test can fail under `-count`**, where the governors of earlier rounds live on and set the same knob: 1 of 25. In 1,000 separate processes it never did.
