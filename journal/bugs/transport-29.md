# transport-29: On lines that were nearly full and lost packets, one read in ten was refused

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In eight runs of `home` on two cores, 115 to 359 of 2,329 reads missed, because their bytes had not come within ten seconds. At `b1b6fac`, 1 to 41 missed. No run had a violation. In one of two runs, repair also did not end within the scenario's 30 s.

**Cause.** Since [transport-3](transport-3.md), a reply by datagram is charged in steps: its expected length on admission, then each flight, and then the first charge is taken back. A priority's guarantee owed only for the largest single charge, so taking back the first one left it owing next to nothing. Pieces therefore passed on their guarantee at six times its rate and more, and no request waited. We logged each peer's shaper once a second. Within ten seconds the debt rose to the limit of [transport-28](transport-28.md) and stayed there, and then it was the replies that had been begun which waited and were refused. The same fault kept repair from giving way to a household.

**Fix.** A guarantee is charged for every byte that is sent while its priority may not borrow. The debt of a full line now stays under a tenth of a second. That made two special cases of [transport-27](transport-27.md) needless, and they are gone: repair's replies take turns like any others, and the ceiling has the same floor on every line. A household's upload beside repair now has 16.5 Mbit/s of 20, where it had 10.7 to 11.8.

With seed 1, which has a burst of more reads than the lines carry, 14 to 64 reads missed in four runs on a busy machine, and 5 and 47 at `b1b6fac` beside them. With the seed of the test, 15 runs of 15 passed: ten missed three reads or fewer, and the other five missed 20 to 47, where 58 may. We did not find what sets those five apart. The late repairs had another cause, which is [transport-30](transport-30.md).

**Cost.** Beside a household's upload, repair gets the eighth of the line that the design gives it, and no longer more.

**Test.** `TestAFullLineBeginsNoMorePiecesThanItCanFinish` in `internal/transport`, `TestRepairThatGivesWayKeepsToItsShareThoughPacketsAreLost` in `internal/flow`, and `TestReadsAtHomeRarelyMiss` in `internal/lab/run`. CI runs `home`, where a repair may be late ([transport-61](transport-61.md)) but not stuck.
