# Writes that wait for a term

**What ships.** A cohort that has lost more than f members cannot hand over, so the ledger gives it an *incomplete* term, whose charter names [the gap](gaps.md). That term opens as soon as the old one can save no more writes, which the members learn by asking the stewards when the old leases end.
They go on copying from the survivors afterwards. Waiting writers take turns to ask whether the term is open. So such a cohort writes again after about a lease and a quarter.

The figures are measured on a few cores of a busy machine, with the lab's short timers, on commits up to `753a175`. Each "after" has other, unrelated changes too.

## The problem

In every storm, some writes missed, and one in a thousand took 5 to 7 s. We logged every round of every slow write, every handover, and every term that the ledger issued.

Every such write was to a cohort that had lost **three members** of seven. No write waited for the dead where five members worked.
Such a cohort cannot be helped at once. Its four survivors may include two liars, and its three dead may only be cut off, so it must wait until their leases are surely over.

But it waited far longer. With the storm's timers, it waited 45 s for their silence, 60 s for a handover that the ledger could see was hopeless, and 56 s from the first new charter for leases that had already ended.

## When may the new term open?

| option | why, or why not |
|---|---|
| At once | If only the stewards cannot reach the old members, an ordinary handover would have worked. |
| Once the four survivors have closed the old term | It is unsafe. Two of them may lie, and with three who are only cut off, that makes five. |
| Once the ledger calls the others silent | It is unsafe. A steward may have granted a lease since it said so. |
| **Ask the stewards when the leases that they granted end** | Any quorum of answers includes an honest steward from the quorum that granted the last one. Without a quorum, the members wait a whole lease. |

The ledger also gives a handover only a quarter of a lease if it cannot hear the missing members either. By itself that would have saved about 20 s of 110 (calculated from the traces).

| [`churn.toml`](../docs/scenarios/churn.toml), seeds 1 to 3 | before | after |
|---|---|---|
| from the deaths until the incomplete cohorts were ready | 103 to 117 s | 48 to 64 s |
| writes missed, of 10,100 | 195, 118, 220 | 39, 83, 132 |
| writes missed, of 3,600, with the timers of `up` and 9 of 60 peers killed | 55, 74, 76 | 1, 0, 0 |

## The waits that were left

With the timers of `up`, a lease is surely over 6.25 s after the last heartbeat. Writes still waited about 9 s, and 12 if the dead were silent, as a machine without power is.

| the wait | how long | what we changed |
|---|---|---|
| Stewards reported silence after a lease, and the ledger then waited two heartbeats to see whether it was an outage. | 2 s | They report two heartbeats sooner. Nobody is replaced before its lease has ended. |
| An incomplete term opened only when every old member had been copied or had timed out. | 3 to 9.3 s | It opens when the old term can save no more, and copies meanwhile. |
| A write with four answers waited out its calls to the other three, though they had been replaced. | up to 5 s | It asks those who did answer for a newer charter. |
| Each waiting write polled by itself, and all went ahead together. | up to 0.75 s | A client's writes take turns, and each that ends lets another go. |

| [`three-dead.toml`](../docs/scenarios/three-dead.toml), seeds 1 to 3 | before (`704ab64`) | after |
|---|---|---|
| killed: write p99.9, s | 9.4, 8.8, 8.8 | 6.1, 6.4, 7.1 |
| paused: write p99.9, s | 11.0, 12.3, 11.3 | 5.8, 6.3, 6.7 |
| killed: read p99, ms | 49, 55, 45 | 10, 11, 15 |
| paused: read p99, ms | 22, 32, 15 | 6, 10, 14 |

So a storm still has writes of several seconds, but they are within a second of what the lease demands. Only a shorter lease, or a larger cohort, would do better.

## Why opening early is safe

An incomplete term vouches for nothing in its gap, whatever its members have copied. What it must not do is overlap an old term that can still save a write, and that wait is unchanged. With the wait taken out, the simulator found 1,187 violations in 500 seeds.

## What failed

- **Our first draft also told the ledger at once that the member was ready.** But the ledger may write off a gap as soon as the term is ready, and would have cut short the copying from members within reach. So the ledger is told as late as before.
- **The simulator could not see the rule at first.** It passed with the wait for leases taken out altogether. That led us to [break every safety rule in turn](mutations.md).
- **We shortened a peer's wait for stewards who disagree,** and a new test showed that a quick liar could then cost it its lease. The wait now starts short, and doubles for as long as they go on disagreeing.

## What is left

A cohort that loses two members while a newcomer is still taking over may have too few of the old term left for the newcomer to finish. It waits about 5 s, until the ledger misses one of the two.
