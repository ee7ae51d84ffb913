# The order of the checks

**What ships.** `.ci/run` has one list of the jobs that go by the clock, each with the number of cores that it gets to itself. Whenever cores are free, the first jobs that fit are started.
Those with limits in seconds come first, a few at a time. What has no clock then runs in the kernel's idle class, on the cycles that the others leave. Each job's heading says when it began, how long it took and how much of a core it used.

## The problem

At `1474f600` a run took 37 minutes on 32 cores. Three phases followed one another, and each waited for its slowest job.

| phase | seconds | what held it up |
|---|---|---|
| quiet | 140 | Three jobs used 12 cores. |
| narrow | 610 | Over a quarter of its work had no clock, and held four cores a job, often for one thread. |
| wide | 1,416 | The plain tests (818 s) and the race detector (598 s) ran in turn on one half of the machine. |

Single packages set the length of the last two. `client` took 660 s, and has one test that sleeps for minutes. `repair` took 555 s under the race detector, on one thread.
The check from outside took 837 s, and could begin its longest test, of 390 s, last.

## What we tried

| option | result |
|---|---|
| Start the long sleepers first, in jobs of their own | Kept. They run beside the quiet jobs. The stewards' tests took 361 s, and 137 s of processor time. |
| Run the clockless jobs in the idle class | Kept. It takes about 1,000 s of four-core jobs out of the list, and most of the race detector's work. |
| Run `e2e/outside` once | Kept. It ran with and without `-long`, and `-long` only adds to each test. That saves 291 s of a wide job. |
| Keep files in memory | Kept for the stewards, the clockless packages, the command under the race detector, and the check from outside but for its storms and slow lines. Its gain alone was not measured. Tests of power cuts make their own disks. |
| Leave the curve's arithmetic out of the race detector | Dropped. With or without it, a part of `repair`'s tests took 34 to 36 s of processor time. |
| Have the race detector clear its shadow memory without `mmap` | Dropped, for the same figures. |

## What the first run showed

We had estimated 19 to 22 minutes. The jobs that go by the clock ended after 29, and the clockless ones later. The host was taking 30 to 50% of the processors' time, which left about 13 cores' worth.
**We had guessed that the idle class would protect the others. It cannot protect them from the host,** which holds up every core once the machine as a whole asks for more than it gets.
Four tests of recovery, the crowd on narrow lines, the strangers and `home` failed in that run.
So those and the slow lines now end before the wide and clockless jobs begin. That should add about five minutes to the start. The aim of 20 minutes is not met.
