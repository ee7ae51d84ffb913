# faults-3: Reads on real lines take longer than 200 ms at p99

Status: open.

**How it showed.** Repair must not push the p99 of reads past 200 ms. In `town` at `b1b6fac`, with 23 peers, that of reads up to 64 KB went from 180 ms to 207 when a tenth of the peers died. That of larger reads was 508 ms without the deaths, and 504 with them. No read missed. On loopback the bound holds while there are spare cores.

**Cause.** The slowest reads have not been traced. Repair is not what delays the large ones, since they are as slow without it.

**Fix.** None yet.

**Cost.** None.

**Test.** `TestReadsInTownTakeAtMost200msAtP99WhileRepairRuns` in `internal/lab/run` is marked.

**Meanwhile.** At 50 ms and 50 Mbit/s, one first read in a hundred takes over 0.2 s for a small block and over 0.5 s for a large one, and longer on slower lines; the answers are right, so allow for the wait.
