# transport-29: On lines that are nearly full and lose packets, one read in ten is refused

Status: open. It is what is left of [transport-27](transport-27.md), and it is worse than at `b1b6fac`.

**How it showed.** In eight runs of `home` on two cores, 115 to 359 of 2,329 reads missed, because their bytes had not come within ten seconds. At `b1b6fac`, 1 to 41 missed. No run had a violation. In one of two runs of the present code, repair also did not end within the scenario's 30 s.

**Cause.** Not traced. Five runs with forms of the fix of transport-27 missed 8 to 43 reads, and all the worse ones came after the limit on debt of [transport-28](transport-28.md). So we suspect that a priority's guarantee admits more replies than the line carries, until the debt is at that limit and begun replies must wait again.

**Fix.** None yet. The limit stays, since without it a stranger gets round `--max-bandwidth`. What is left to try is to charge a reply for its whole length when it is admitted, so that the limit is not needed.

**Cost.** None.

**Test.** `TestReadsAtHomeRarelyMiss` in `internal/lab/run`, marked as expected to fail. While this bug is open, CI prints a late repair in `home` as a known failure; any other failure of it still counts.

**Meanwhile.** If a cohort's uplinks are about three quarters full and lose packets, reads of large blocks are often refused; nothing is lost, so read again or give a longer `--timeout`.
