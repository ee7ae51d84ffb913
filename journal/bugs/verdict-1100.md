# verdict-1100: A cohort of newcomers that fill their seats slowly is called `damaged`

Status: fixed.

**Found by.** The first case of [repair-1031](repair-1031.md), on the real programs, before that fix and after it. An independent test traced it.

**How it showed.** With the local timers, seven peers with 80 MiB and `--max-bandwidth 150KB` left a cohort to seven newcomers. All 14 ran, and no loss was open. From 53 s after the handover `status` said `damaged`, off and on: "1 cohort has 5 or more members that fail their audits or do not answer". Five newcomers each had an `omission` from three to five peers. Ten blocks that were read in the next 21 s all came back. That breaks P76, by which the verdict is `damaged` exactly when a saved revision may be lost or out of reach.

**Cause.** An auditor gives a member time to fill its seat at 0.5 MB a second (`excuseLack` in `internal/protocol/peer/repair`). It takes the size from its own store, or from those of the present members ([repair-853](repair-853.md)). When all of them are new, all are nearly empty, and they fill only as fast as the leavers send. So the time runs out, and they accuse one another of lacking what they are still fetching. A survey took t members that are each accused by more than f for a cohort that serves nothing (`withholders` in `internal/protocol/client/survey`), and did not count the leavers.

By reading, the public timers add 25 minutes to that time, so it takes a longer move at under 0.5 MB a second. That has not been run.

**Fix.** The accusations are still made, and are true: the newcomers do not serve those revisions yet. But they are now only leads, and the verdict is `damaged` only if [the survey's own reads fail](../verdict.md#reports-are-leads). To give the newcomers more time by the sizes in their proofs was not built, since any guess at a line's speed is wrong for some line.

**Cost.** Up to seven reads of one piece in each of two cohorts, for each survey, while t members of those are accused or silent.

**Test.** `TestNewcomersThatWaitForSlowLeaversDoNotMakeTheirNetworkDamaged` in `internal/protocol/peer/repair` runs the real audits, and a real survey after each round. Under the old rule it fails after 28 s of virtual time. It replaces a test that asked that there be no accusations.
