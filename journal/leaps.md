# The retention leaves out the leaps of the date

**What ships.** From level 8 the ledger keeps each step that its date has taken over time in which it did not run, or could agree on no block. Members count an order's wait without those steps, the ledger does so for an added recovery key, and clients add them to the stamps that were dated early.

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

## Stalls

A steward that is alive counts running time even when no block can be made. So a lost quorum was no leap, though nobody could cancel in it ([stewards-7201](bugs/stewards-7201.md)).
Stewards ask for a block in each lease even when idle. A gap between two blocks is therefore a stall if it is over two leases, and over a lease and 5 s: 10 s under `up`, and 40 s with the public timing.

| option | verdict |
|---|---|
| Count waits in the ledger's uptime | Members know only dates, and an idle ledger would count half of its time. |
| Stop the running time in a stall | Every timer goes by it, and it is released. |
| Leave out the gap beyond a lease | A block's time is that of the votes on the one before. So a key that is added just after a stall can be dated before it, and would gain that lease. |
| **Leave out the whole gap, as a leap** | Chosen. Each stall lengthens a wait by up to a lease more than it lasted. |

A steward's leases carry a date that runs on between blocks. Once the gap is a stall it folds a fixed bit into their editions, and members neither count that date nor fetch anything.
A stall can fall within a hold, so a date can be early by two leaps, and clients add both.

## A client's clock

A client judges orders by its own clock, so that `next` is a time that a user can wait for. The ledger's date never goes back, so after fast clocks were put right no order seemed due ([stewards-7202](bugs/stewards-7202.md)).
The stewards now tell their date with the leaps, and the client takes its lead off the time at which an order is due. It goes by the earliest date that it hears, so no liar can hurry it. Nothing else goes by that date: a chunk's age is by its writer's clock.

## Recovery keys

A key's date cannot be judged by the list, since a key that has worked for years would stop when old leaps are joined, or the retention is changed. The owner's key could then withdraw it. So the ledger issues the entry again without the date when the key has waited, and members go by that alone.

## Below level 8

The ledger knows only when its last hold ends, and its rules are released. Members therefore carry out no order.
We first thought of delaying a key at the members. That is no cure: the ledger would still refuse to withdraw it after the leap, so the owner's time to notice would be as short. The stewards put the addition off instead. `recovery add` sits out a hold that ends within a minute, and otherwise names the time.

## What is left

- The ledger runs for a moment before it hears the clocks, and cannot tell where in its blocks the outage lay. So `--since` takes the stamps of the last lease before an outage for ones after it.
- A stall that is too short to be told from an idle ledger counts as waiting. So do the first two leases of a longer one, for an order that falls due in them.
- Below level 8, a steward that lies or runs `73da3cd6` can [hand in a key during a hold](bugs/stewards-7203.md).
- Slow clocks that are put right look like an outage, so [earlier orders keep their old dates](bugs/stewards-7204.md).
- A raise during a hold knows nothing of an earlier hold, nor any raise of the outages that were too short for one. Those count as waiting, as they did.
