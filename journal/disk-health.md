# Disk health: one state for a disk that fails

**What ships.** A store has one health, which is read without waiting for the disk. Heartbeats, `status` and `findings` all go by it.

| health | when | heartbeats | in `status` | finding |
|---|---|---|---|---|
| flawed | some reads fail | go on | the seat lacks those copies | `corruption` |
| unwritable | writes fail, with space free | say that it is full | it cannot save writes | `corruption` |
| slow | one call has taken 5 s, or [a few have lately](bugs/store-626.md) | go on | it is busy, so the verdict is `degraded` | none |
| unreadable | nothing of the log can be read, or the index cannot be used | stop | it counts as silent | `corruption` |
| hung | one call has taken 20 s, or [one write to the home](bugs/store-943.md) 80 s | stop | it counts as silent | `corruption` |

A copy whose last read failed is not acknowledged, signed for, claimed in a survey or taken to end a loss. Any good copy that is offered replaces it.

## The problem

Everything outside the store went by the index, which is mostly in memory, and so says nothing of the disk. That was one mistake behind
[store-380](bugs/store-380.md), [store-381](bugs/store-381.md) and [store-382](bugs/store-382.md).

## How the stewards learn of it

| option | why, or why not |
|---|---|
| A new field in the enrolment | It needs a new level, and would do nothing until the stewards had raised it. |
| The peer says that it is full | A full peer keeps its lease, and gives up a seat only every quarter of an hour. |
| **The peer sends no heartbeats** | Chosen. Its leases end, and it is replaced as a dead peer is. It has its seats back as a sleeper does. |

## What becomes of a copy that cannot be read

| option | why, or why not |
|---|---|
| Set it aside at the first failure | A cable that drops out for a second would empty the index. |
| Show it as not held to every caller | Release would ask for receipts without the bytes, and could drop the last copy. |
| **Keep it, and do not vouch for it** | Chosen. After two passes of upkeep on a disk that answers, it is set aside and fetched again. |

## Slow or hung

Each call to the disk is timed alone, so a long queue of calls that end is no hang. Time is counted in the ticks of a goroutine that sleeps for a second, so a paused or starved process counts less of it.
The limits do not follow the genesis: with the local timings a lease is 5 s, which a busy disk can take over one sync.
So writes return 20 s later after three disks hang than after three peers die.
