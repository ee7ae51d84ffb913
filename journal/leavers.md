# How long it takes to leave

**What ships.** A peer that asks to leave gives up each seat as soon as more than f members have had time to copy it, even in an incomplete cohort. It keeps its copies for the grace period, and then [releases](release.md) them.
After the grace period it offers a copy only if fewer than t members have it.

The figures are measured, on commits up to `753a175`, with the lab's short timers. The grace period is 60 s there, and a day in a public network.

## The problem

The lab allows a leaver three minutes, and in a storm about half of them overran that. We logged every step of the ledger and of the leavers. No one wait was too long, but five came in a row.

| the wait | how long | what we changed |
|---|---|---|
| A seat moved by choice only some time after the cohort's last newcomer, and every eviction and death began that wait again. | up to 164 s | A leaver waits only for others who went by choice, and for more than f members to have copied. It keeps its copies until t have them, so going early risks none. |
| Those who were unseated were not told of the new charter. | up to a heartbeat | The stewards tell them too. |
| The end of the grace period woke nobody. | up to half a period of reconcile | It wakes the sweep. |
| The leaver's last few proofs were stamped, and the members' copies were not yet. | over a minute | After the grace period it hands over whatever holds up a release. |
| The command `leave` looked only once a heartbeat. | up to 20 s | It looks once a second. |

In seeds 1 to 3 of [`churn.toml`](../docs/scenarios/churn.toml), 4, 1 and 2 leavers of six had overrun. Afterwards none did, and the slowest took under 100 s.

## Releasing many copies

A leaver with 21,000 copies still took about 160 s, with nobody dead. We blamed release for going through one cohort at a time, and made it take the cohorts in turns (`a68fe58`, removed in `ab61efa`).

A trace showed another cause. The leaver offered each copy to any member that lacked it, even a newcomer in the middle of a [paced handover](storms.md), and waited for that newcomer.

| `leaver.toml`: seconds to release about 10,000 copies, after the grace period | its seats went to many peers | they all went to one newcomer |
|---|---|---|
| before | 11.5 | |
| cohorts in turn | | 44 |
| **no needless offers** | 13.2 | 18.6 |
| both | 10.9, 10.5 | |

Each figure is one run, and chance decided its column. Turns gained little, and would let ten evicted liars use every member's share for repair at once.

## Our wrong guesses

- We first found that a leaver kept its seat in an incomplete cohort until the gap was written off, which takes a week, and took that for the whole cause. It was a bug, but half still overran without it.
- Our first rule wanted more than f *other* members, which a cohort of one never has. Three tests of the command line hung on it.
