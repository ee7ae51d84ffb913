# Audits: catching a member that knows when it is watched

**What ships.** Once a minute a peer reads one random piece from a neighbour, from a new socket and under a made-up identity, with the requests that a reader sends. One audit in four is repeated by a **witness**, a peer that is not that neighbour's neighbour, and that shows a reader's pass.
After a failure the auditor asks, under its own name, whether the neighbour has the revision. Three unexcused failures, or t witnesses in a row, are reported as an omission, and the stewards are asked to look.
The code is [`repair/audit.go`](../internal/protocol/peer/repair/audit/audit.go) and [`witness.go`](../internal/protocol/peer/repair/audit/errands.go). [Eviction](eviction.md) still takes a self-contradiction or a vote.

| the member | is excused | is reported after (simulated) |
|---|---|---|
| sends what is false, or withholds what it says it has | never | 1 to 3 minutes; the stewards then convict it |
| does that to all but its neighbours and the stewards, whose ids and addresses it knows | never | 2 to 12 minutes |
| says that it has yet to fetch the bytes | for 25 minutes, and for as long as a whole peer's bytes take at 4 Mbit/s | 26 to 31 minutes with a small store; 15 hours with 26 GB (calculated) |
| lacks the bytes, and says that its disk is full | never | like the first; it is not convicted |
| is silent or busy | for twice the time after which the dead are unseated | a little over 20 minutes (calculated) |

The simulated figures are for ten such liars among 100 peers with the public timers, in one seed. No honest peer was reported. A stand-in's bare seat is not audited.
On real packets with the local timers, 28 peers reported a liar that watched its callers' addresses after 13 s (measured, one run). [An earlier forecast](year.md#what-it-replaced) of yearly loss used these times.

The figures here are from `b1b6fac` or an earlier commit.

## The problem

Reading the code showed three ways past the old audit.

- It came from the neighbour's own identity and address, and its requests for pieces carried a flag that no reader set.
- A member that lacked a revision was handed it, and was cleared if it still had that one ten minutes later. So a member could keep its proofs, drop all its bytes, and keep only the one copy a minute that auditors gave it.
- The stewards used a new identity, but always the same address.

## Options

| against a member that knows its auditors | why, or why not |
|---|---|
| Readers report it | Only readers' addresses cannot be listed. But their identities are free, so anyone could have any peer reported. Not built. |
| Each peer audits far cohorts by itself | It needs no trust. But a stranger cannot hear what the member tells its neighbours, so every denial would have to be excused for 15 hours. Not built. |
| **A neighbour asks a witness** | The neighbour knows what the member has, and that it is served itself. A witness can lie, so it takes t different ones in a row. If 5% lie together, that happens by chance in three of ten million tries (calculated). |

| against a member that keeps no bytes | why, or why not |
|---|---|
| Hand it the copy, and ask for that again | It was the old rule. It is kept only for a member that asks to be offered the copy. |
| A challenge over many revisions | It costs megabytes of reading, and announces itself. Not built. |
| **Ask for the old revision and a new one, and give it a time to fill** | What it keeps of what it was asked for does not help it. The clock stops while it is away from its seat, and the auditor keeps it across its own restarts. |

We also weighed taking the seat from a member that t others have reported. Seats go to the least loaded candidate, which it would then be, so it would soon have another.
Only a suspension of the whole peer would help, and then peers could suspend an honest one, which [we have ruled out](eviction.md). So its cohorts stay a copy short until the stewards' operators vote.

At first an errand carried its own route. The addresses in a route are not signed, and an old charter still verifies, so anyone who had ever had a seat could send every witness to any address. A witness now looks both members up in its own directory.

## What is not caught

- **A member that fetches the bytes from another whenever anyone asks.** It serves everyone, so no read can tell. Only a copy that is encoded differently for each holder would, and then one holder could not simply restore the others.
- **A member that serves the address of every peer, and no other.** The directory lists them all. If it keeps its bytes for repair, it costs readers time and nothing else.
- **A member that times its callers.** An auditor waits for each answer, where a reader sends several requests at once.
- **A member that is everybody's neighbour,** as in a network of a few dozen peers, has no witnesses. It can hide behind addresses there, but not behind identities.
- **A member that openly lacks a small share of its bytes** is mostly cleared by three passes in a row.

## Our wrong guess

We first forgot a suspect as soon as it lost its seat. In the simulator, one of two liars that kept no bytes was then still unreported after 30 hours.
Peers restart about daily there, and we saw that a member could start every neighbour's clock afresh by restarting, or by sleeping each night.
