# reads-460: If a cohort's members all leave on slow lines, saved blocks cannot be read until the bytes have moved

Status: open. Listed as `disks/10`.

**Found by.** An independent test of disks and leavers, on the real programs.

**How it showed.** Seven peers with 150 kB/s each left. Four reads of five then exited with 4, though all seven still ran and had every byte. That breaks P19. Nothing was lost.

**Cause.** The ledger's `canSpare` counts a newcomer as settled after a fixed time, whatever it holds. Readers do not turn to former holders.

**Fix.** None has been tried. A member that lacks the bytes could name the former holders to readers, which is what the test expects. Or a leaver could stay seated until more than f members have the bytes, and the test would then move to the ledger.

**Cost.** None.

**Test.** `TestABlockIsReadWhileOnlyItsLeaversHaveTheBytes` in `internal/protocol/quorum`.
