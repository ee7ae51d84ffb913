# Sleepers: a seat waits for a member that is expected back

**What ships.** Each seat remembers the last four peers that copied its bytes, and the earliest of them that is present sits in it ([`standin.go`](../internal/protocol/steward/ledger/standin.go)).
Whoever sits there while an earlier one is expected back is a stand-in. It takes over the proofs, votes and keeps new writes, but its seat is bare: it fetches no older bytes.
A peer that stopped in good order is expected for twelve hours. One that fell silent is expected for twice as long as it has lately needed to come back, and for ten minutes if it never has.
At most two seats of a cohort are bare, empty, or newly filled in place of a member that is gone. A newcomer waits for vacancies, and takes seats from others only where there has been none for a day.

In [the model of a week](life.md#what-came-of-it) that moves 1.07 bytes for each that is lost at 5% rotation an hour. At 5% a day it moves 1.45 in the first week of a new network, where we had aimed at 1.4.
Weeks, hours and minutes are those of the public timing.

A stand-in stays for at least a Rekey, which is 20 s. At first a seat went back at once. Two liars who departed and returned in turn then got a new term every second, and in the ledger's tests their cohort was open at 2 moments of 300.

## The problem

A peer that was silent for ten minutes lost its seats, and their new members copied everything. In the morning it took the seats back, and in the evening it all happened again.
[The model of a week](life.md) showed 4.3 bytes moved for each byte that was lost for good, where 5% of the peers leave in a day and a quarter sleep (simulated, at `17b25b8`).

We had blamed the sleepers for all of that. About one byte of it, by the table below, was the newcomers': a peer that left had its seats copied to others, and the peer that joined in its place then had as many copied to it, only to even out the load.

Two aims pull against each other. A sleeper should be waited for all night, but after 200 peers die, redundancy should be back within the hour. One timer cannot do both.

## Options

These come from the ledger alone, fed the model's population for a week from its founding, without liars. A copy is counted when a peer is set to fetch a seat that it has not held within a day.
That takes 20 seconds where the model takes most of an hour. The rows differ by a line or two of code, and each is one run (**simulated**).

| | copies for each that was lost, at 5% an hour | at 5% a day | seats that are bare, at 5% an hour |
|---|---|---|---|
| two seats may be bare, whatever else the cohort has lost | 1.02 | 1.17 | 7.0% |
| the same, but newcomers take seats at once, as before | 1.38 | 2.26 | 7.1% |
| the same, but only those who have come back before are waited for | 1.03 | 1.26 | 4.5% |
| the same, but everybody is waited for, for twelve hours | 1.00 | 1.15 | 20.3% |
| one seat may be bare | 1.03 | 1.29 | 3.8% |
| none may, but stand-ins are used again and keep their copies | 1.04 | 1.55 | none |
| **two may, less one for each member lost in the last twelve hours** | **1.04** | **1.25** | **1.0%** |

## Why we chose

**The wait is measured.** To wait for everybody saves nothing more, leaves a fifth of all seats without bytes, and would put off the repair of a storm for half a day.
A peer that has never come back is most likely dead, so it is replaced as before. That needs no new timer in the genesis, and no shorter one for tests.
A sleeper that closes its lid costs one copy on its first night. That copy is seldom wasted, since the same stand-in serves each night, and inherits the seat when the sleeper goes for good.

**A cohort that is losing members does not wait.** At 5% an hour, waiting saves almost nothing, since the dead far outnumber the sleepers, and that is just where it is most dangerous.
The first row shipped at first (`6c280a1`), until the forecast showed what it cost there. Counting a cohort's recent losses against its two seats needs no estimate of the network's rate.

**The ledger decides.** Members could ask each other who has the bytes, and copy when too few say so. But liars say that they have them, and a member cannot tell a sleeper from a corpse. The ledger knows both, and already sends each member a word on each seat every heartbeat.
Charters could not carry it, because they are part of every proof.

**The line replaced a mechanism.** Peers used to keep a list of the seats that they had vacated, and took them back in turns of their own. Now a cohort's review gives a seat to the first of its line, which also covers the stand-in's stand-in.

Waiting for vacancies leaves loads less even. At 5% a day, a tenth of the peers have four seats or fewer where the median is ten, and the busiest has 13. When newcomers took seats at once, nearly all had nine or ten.

## What a bare seat means to the others

| | |
|---|---|
| a read | The stand-in's head counts, since it has every proof. It says that it lacks the bytes, so a reader who asked it for them loses a round trip. |
| `where` | It is listed as missing: "has the proof, but not the bytes". |
| `status` | Its copies are in the backlog, and in `repair_deferred`. The verdict is `degraded`, and says why. A large network of volunteers will nearly always be so. |
| an audit | Skips the seat. So that nobody can hide there, no peer is waited for over twice as long as it has been back. |
| a release | Needs t receipts for the bytes, as ever. A stand-in gives none, and is sent the bytes if the release is overdue without it. |
| the stewards are down | After ten minutes without them, stand-ins fetch the bytes. |

## What it costs

A sleeper that dies in its sleep is replaced twelve hours late. This is the chance that one block is lost in a year at full size, with 5% rotation an hour and a quarter of the peers sleepers (**calculated**, by [a formula that has since gone](year.md#what-it-replaced)).
It leaves out the copies that stand-ins keep from other nights.

| peers that keep nothing, and are never caught | sudden departures | nobody is waited for | **what ships** | one seat may be bare | two may |
|---|---|---|---|---|---|
| none | a tenth | 1e-14 | **2e-13** | 6e-13 | 1e-11 |
| none | all | 1e-7 | **1e-6** | 3e-6 | 5e-5 |
| 1% | a tenth | 8e-10 | **2e-9** | 7e-9 | 2e-8 |
| 1% | all | 2e-6 | **8e-6** | 3e-5 | 3e-4 |
| 10% | a tenth | 3e-4 | **3e-4** | 5e-4 | 6e-4 |
| 10% | all | 7e-3 | **1e-2** | 3e-2 | 9e-2 |

A stand-in that has once copied a seat keeps those bytes for as long as it stands in every day. The ledger does not count them in its load.

## What failed, and what we guessed wrong

- **A former holder stopped offering its copies.** A member takes a seat for bare until the stewards have spoken of its term, so that it does not start to fetch too soon. The stewards never speak to a former member, which therefore took all seven seats for bare, and offered its copy to nobody. The simulator caught that with a last copy.
- **`status` said `ok` for a moment** while a stand-in lacked every byte. It asks a peer that seems behind twice, and took the smaller backlog from the first answer and the larger count of proofs from the second.
- **We expected to need only a longer timer,** and then only stand-ins that keep their copies. The sixth row shows how near that comes, with no bare seats at all.
- **Our first wait could be renewed for ever,** by a peer that showed up for a minute twice a day.
