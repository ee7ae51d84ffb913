# transport-29: On lines that are nearly full and lose packets, one read in ten is refused

Status: open. Its cause is mended, but the scenario does not yet pass with a good margin.

**How it showed.** In eight runs of `home` on two cores, 115 to 359 of 2,329 reads missed, because their bytes had not come within ten seconds. At `b1b6fac`, 1 to 41 missed. No run had a violation. In one of two runs, repair also did not end within the scenario's 30 s.

**Cause.** Since [transport-3](transport-3.md), a reply by datagram is charged in steps: its expected length on admission, then each flight, and then the first charge is taken back. A priority's guarantee owed only for the largest single charge, so taking back the first one left it owing next to nothing. Pieces therefore passed on their guarantee at six times its rate and more, and no request waited. We logged each peer's shaper once a second. Within ten seconds the debt rose to the limit of [transport-28](transport-28.md) and stayed there, and then it was the replies that had been begun which waited and were refused. The same fault kept repair from giving way to a household.

**Fix.** A guarantee is charged for every byte that is sent while its priority may not borrow. The debt of a full line now stays under a tenth of a second. That made two special cases of [transport-27](transport-27.md) needless, and they are gone: repair's replies take turns like any others, and the ceiling has the same floor on every line. A household's upload beside repair now has 16.5 Mbit/s of 20, where it had 10.7 to 11.8.

**Cost.** Beside a household's upload, repair gets the eighth of the line that the design gives it, and no longer more.

**Test.** `TestAFullLineBeginsNoMorePiecesThanItCanFinish` in `internal/transport`, `TestRepairThatGivesWayKeepsToItsShareThoughPacketsAreLost` in `internal/flow`, and `TestReadsAtHomeRarelyMiss` in `internal/lab/run`, which is still marked.

**Meanwhile.** If a cohort's uplinks are about three quarters full and lose packets, reads of large blocks are often refused; nothing is lost, so read again or give a longer `--timeout`.
