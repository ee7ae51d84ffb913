# verdict-1100: A cohort of newcomers that fill their seats slowly is called `damaged`

Status: open.

**Found by.** The first case of [repair-1031](repair-1031.md), on the real programs, before that fix and after it. An independent test traced it.

**How it showed.** With the local timers, seven peers with 80 MiB and `--max-bandwidth 150KB` left a cohort to seven newcomers. All 14 ran, and no loss was open. From 53 s after the handover `status` said `damaged`, off and on: "1 cohort has 5 or more members that fail their audits or do not answer". Five newcomers each had an `omission` from three to five peers. Ten blocks that were read in the next 21 s all came back. That breaks P76, by which the verdict is `damaged` exactly when a saved revision may be lost or out of reach.

**Cause.** An auditor gives a member time to fill its seat at 0.5 MB a second (`excuseLack` in `internal/protocol/repair`). It takes the size from its own store, or from those of the present members ([repair-853](repair-853.md)). When all of them are new, all are nearly empty, and they fill only as fast as the leavers send. So the time runs out, and they accuse one another of lacking what they are still fetching. A survey takes t members that are each accused by more than f for a cohort that serves nothing (`withholders` in `internal/protocol/survey`), and does not count the leavers.

By reading, the public timers add 25 minutes to that time, so it takes a longer move at under 0.5 MB a second. That has not been run.

**Fix.** None has been tried. The time could go by the sizes in the auditor's proofs, which it has from the start. That alone would not cover leavers that are slower than 0.5 MB a second for the whole move.

**Cost.** None.

**Test.** `TestNewcomersThatWaitForSlowLeaversDoNotDiscreditTheirCohort` in `internal/protocol/repair`. It checks the accusations on which the verdict rests.
