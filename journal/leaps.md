# The retention leaves out the leaps of the date

**What ships.** From level 8 the ledger keeps each step that its date has taken over time in which it did not run. Members count an order's wait without those steps, the ledger does so for an added recovery key, and clients add them to the stamps that were dated early.

## The problem

[The date](clocks.md#dates) is held back for half a charter's life after a long outage, and then leaps. A stamp from the hold was early by the outage, and its wait was shorter by as much. With the public timing, a month's outage left no wait at all ([stewards-6400](bugs/stewards-6400.md), [stewards-6401](bugs/stewards-6401.md)).
An outage also counted as waiting, though nobody can cancel during one, and so did a false step of most clocks.

None of these choices was a matter of speed, and only the chosen ones were built.

## What a wait is counted in

| option | verdict |
|---|---|
| No hold | A false step of the clocks would date epochs years ahead. |
| Every wait begins anew at a leap | It needs only the last leap. But every restart is a small leap. To count only the long ones leaves 42 hours to be gained, and to count all lets a weekly restart stop `gc` for good. |
| Stamps in running time | Verifiers compare a stamp's date with charters, and proofs are frozen. |
| One date in each lease, less all leaps within the longest retention | No new message. But a collection with a retention of a century would delay all others by every outage, for good. |
| **A list of the leaps** | Chosen. Each wait is exact. Beyond 256 the two closest are joined, which only lengthens a wait. |

## How a member learns of a leap

It must never count a date without the leap that led to it.

| option | verdict |
|---|---|
| A successor to `Heartbeat` and `Lease` | Exact, but every lease would carry the list. |
| Ask when an erasure comes, and say busy meanwhile | Clients take that for overload, and throttle themselves. |
| Ask when the date strays from the member's own clock | One that was cut off through the whole hold sees nothing stray. |
| **Fold the list's edition into the one that a lease has for spent quotas** | Chosen. A lease's date counts only if the member has both lists of that edition. It costs nothing while neither changes. |

## Recovery keys

A key's date cannot be judged by the list, since a key that has worked for years would stop when old leaps are joined, or the retention is changed. The owner's key could then withdraw it. So the ledger issues the entry again without the date when the key has waited, and members go by that alone.

## Below level 8

The ledger knows only when its last hold ends, and its rules are released. Members therefore carry out no order.
We first thought of delaying a key at the members. That is no cure: the ledger would still refuse to withdraw it after the leap, so the owner's time to notice would be as short. The stewards put the addition off instead. `recovery add` sits out a hold that ends within a minute, and otherwise names the time.

## What is left

- The ledger runs for a moment before it hears the clocks, and cannot tell where in its blocks the outage lay. So `--since` takes the stamps of the last lease before an outage for ones after it.
- Below level 8, a steward that lies or runs `73da3cd6` can hand in a key during a hold.
- A raise during a hold knows nothing of an earlier hold, nor any raise of the outages that were too short for one. Those count as waiting, as they did.
