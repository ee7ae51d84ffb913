# Spreading: no ISP or region has over f seats

This entry is from `03c20a60`, and describes that commit. [Little of it ships](../left-behind.md).

**What `03c20a60` has,** from level 7, in `spread.go`. A peer has an operator and a region from its invitation, and the range of addresses from which a quorum of the stewards hear it.
Among a cohort's candidates, the ledger prefers one that shares no operator with the members, and then one that takes no region or range over f. A cohort that is over f all the same moves one seat in each quarter of an hour, while that helps.

## The problem

Only operators were kept apart. If 30% of the peers were cut off together, about 100,000 of 300 million blocks had no honest holder within reach.

## What it gains

These are **simulated**, one run each, by `lanternlab year --peers 312 --hours 20`, with and without `--dark-named`. A range of addresses goes by the same rule as a region.

| | blocks unreadable with 30% dark | lost in a year with 10% liars | whole in an hour | Mbit/s |
|---|---|---|---|---|
| 5 of 7 | 85,000 | 1,040,000 | 100% | 2.7 |
| 5 of 7, with the region named | 0.3 | 1,030,000 | 100% | 2.7 |
| 10 of 16 | 2.4 | 0.005 | 99.99% | 6.1 |
| 10 of 16, with the region named | under 0.001 | 0.006 | **95.7%** | 6.3 |

The last row misses the hour. Three seats of 16 are 19%, so the other peers carry a sixth more, which uses up half of [the third](vacancies.md) that spares the newcomers.

## Options

| | why, or why not |
|---|---|
| The addresses that a peer announces | They are in the ledger already, but are its own word, and behind a NAT they are its relays'. |
| **The address that its heartbeats prove** | Chosen. Each steward tells the ledger once for an enrolment, and only if the range is new. That is 38 bytes a peer, at 512 peers a heartbeat. |
| A table of autonomous systems | It would find a whole ISP, where a /16 finds a part. But every steward would need the same table, kept up to date. An inviter can name a large ISP as a region. |
| One seat to a range, as for operators | Most honest networks could not meet it, and it would decide nearly every vacancy, in place of load. |
| The region inside the operator's name | No format changes, but below level 7 a whole region would count as one operator. An offer with a region has a flag instead, and any other keeps its bytes and its signature. |

## What a liar can do with it

- **Show any range,** through a proxy, or none, by showing each steward another. That gets it what every peer had before.
- **Be preferred where the honest crowd together,** but only among a cohort's candidates, which no address changes. The bounds on [capture](../seating.md) already allow it every seat for which it is one.
- **Move in beside two honest members, to have one of them unseated.** The one that came last goes, so it loses its own seat.

We repeated the sieges of [seating](../seating.md), for three days with two seeds, and added one in which all honest peers share two ranges and always claim to be copying (`-siege-handicap`).
No gang with a given target passed f in any. One that chose its target after seeing its lots had three seats of seven, as before. The whole year was not repeated.
A network in which every cohort is concentrated costs the ledger about three times the processor time (**measured**, once), since each review looks for a move.

A peer that returns has its seats back whatever its region, and is moved later if need be. Otherwise a sleeper's stand-in would have to copy everything.

## What is not solved

A network whose peers share one public range is `degraded` for good. That is true of it, but there is no way to acknowledge it.
