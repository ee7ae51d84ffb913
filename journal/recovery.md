# Recovering within 30 seconds

**What ships.** With the public timings a heartbeat is 5 s and a lease 20 s, so a cohort that loses three members writes again after about 25 s. The price is four times the heartbeats, and that writes outlast an outage of the stewards by only 20 s.
A peer that is told to stop first tells the ledger, and stays until its cohorts can do without it. A damaged record costs that record, and a full disk holds up no handover.
A network that has lost its stewards for good is left by `lanternpost move`. [The design](../docs/design.md#handovers) has the rules, and [gaps](gaps.md) has when to stop looking for lost members.

Unless they say otherwise, the figures are measured by [`e2e/recovery_test.go`](../e2e/recovery_test.go): 12 peers and 4 stewards on loopback, with the public timings and 24 writers, on three cores of a busy machine.

## The problem

All our tests had used short timers. With those of a public network, at `753a175`, two cohorts refused writes for two and a half minutes after six of 60 machines fell silent, and 4% of writes still failed two minutes after a power cut.
Three peers that restarted within a minute stopped their cohort, and three that came back from backups stopped it for a quarter of an hour.

## Three members go silent

Two things must be settled before a new term may open, and they are not the same.

- **The fence.** The old term must be unable to save another write.
- **Completeness.** The new term has everything only if it has heard t members of the old one. With three of seven gone it cannot, however long it waits. So it opens with a gap, and only the fence costs time.

| a way to fence the old term | verdict |
|---|---|
| The four who answer close it, so that only three are left | It is unsafe. Two of the four may lie and go on voting, and with three who are only cut off, that makes five. It takes n − t + f + 1 members, which is t. We keep this rule as a planted bug, and the simulator catches it within a few dozen seeds. |
| Members tell the stewards whom they cannot hear | That finds the silent sooner, but their leases end no sooner, and the lease is the longer wait. |
| A long lease that is good only while a member hears six of the seven | It is safe, and most writes would outlast the stewards. But each peer would have to ping its 70 neighbours, under a second kind of lease. We did not build it. |
| **A shorter lease** | Chosen. It adds no mechanism. |

No rule avoids a trade. Three members who are cut off with two liars see just what five would see if the stewards were down and the other two were dead. Whatever stops the first lot soon must stop the second.

| lease, heartbeat | writes are back after three are paused | after a power cut | the same, if two members never return | writes outlast the stewards by | heartbeats a second at each steward, among 40,000 peers (calculated) | cores for those (calculated) |
|---|---|---|---|---|---|---|
| 10 s, 2.5 s | 12.5 s | 14.5 s | 20.0 s | 9 s | 17,000 | 1.8 |
| **20 s, 5 s** | **24.9 s** | **12.7 s** | **25.7 s** | **19 s** | **8,500** | **0.9** |
| 40 s, 10 s | 50.0 s | 24.6 s | 50.3 s | 39 s | 4,300 | 0.5 |
| 80 s, 20 s | 100.0 s | 31.5 s | 100.7 s | 79 s | 2,100 | 0.2 |

With the lease that ships, three more runs took 24.7 to 24.9 s after the pause, and three with one steward paused as well took 24.7 to 27.8 s.

Each row is one run, made with `-timed -lease`. The cores are from 107 µs for a heartbeat, sockets and encryption included, which we measured at 800 a second on one steward.
The busiest steward of our run with 40,000 peers used 1.7 cores with heartbeats of 20 s, so we expect about 2.4 of the 4 that it may have. That has not been run.

Until `75ff442` the lease was two minutes, with heartbeats of 20 s. That was no real protection against an outage of two stewards, which would last until somebody woke up. It did cover restarting them all at once, which now costs about 10 s of writes.
The timings are in the genesis, so a founder who prefers the other end of the curve can have it.

## Restarts and shutdowns

A restarted peer has a new voting key, and cannot vote until its cohort has a new term. Terms were rationed, so that a peer that keeps restarting cannot keep its cohorts closed, and a third restart within a minute stopped writes.

| option | verdict |
|---|---|
| Keep the voting key across a clean stop | A backup taken then could vote twice. That a key dies with its process is what all of handover rests on. |
| Replace every peer that stops | Each reboot would cost two terms in a dozen cohorts, though six members can write without it. |
| **Tell the ledger, and stay only while needed** | Chosen. Three who stop together are replaced at once, and are still there to hand over, so there is no gap. |

A cohort that has just become unable to write also gets its new term at once. Up to f peers cannot bring that about, so they cannot use it to keep a cohort closed.

We restarted each of 12 peers twice, one straight after another, then stopped three members of one cohort together, and then two more. No write failed, no term had a gap, and the slowest write took 0.7 s in one run and 2.7 s in another. At `75ff442` the same test found writes still failing two minutes after the three had stopped.
If there is nobody to replace them, three who stop together do stop their cohort's writes. They do not wait for that, nor for stewards who are down.

## Stores that are gone

The ledger waited a quarter of an hour for a handover from members whose new store ids it had already been told. It now counts them as it counts the dead.
After three members came back from backups, writes worked again in 22 s. That is a lease, since their former selves might still be running somewhere. The gap was written off at once, as nobody was left to ask.

## A damaged record

One flipped bit in a proof made a store take a new id, so three bits in one proof's copies opened a gap in a dozen cohorts.

A store that reads a damaged record knows from its index which one it was. It now notes that revision as lost, and asks its neighbours for it. Until the block has a proof at least as new, the member vouches for every block but that one, and is not counted in that cohort's handover.

| option | verdict |
|---|---|
| Forget the record and say nothing | Three such members and two liars would confirm an old revision. The simulator catches that. |
| Hand the note on to the next term | A liar could invent notes, and so leave any block unconfirmed. |
| **Keep the note until the proof is back, or until t others have handed over without it** | Chosen. |

After a crash, the end of the log is not in the index yet, and a record that fails its checksum there could be anything. But the checksum of a short record locates one damaged byte, so a replay puts that right, and learns which record it is.
With more damage in that part of the log, or with a lost index, the store still takes a new id. So it does if a handover can get the record from nobody, and the cohort then has a gap, although just one revision is missing.

## A full disk

A handover must store pending proposals and proofs, which a full store refused. The ledger had learned not to take that for a loss, and members had learned to plead a full disk for a term that was not open. Both rules are gone, with `ec99847` as their last change.
A handover may now take a store up to 64 MiB past full, which holds the proofs of one whole seat. That can exceed `--max-disk`.
If other programs have filled the disk itself to within one segment, the handover still fails, and three such members give their cohort a gap until one has room.

## Losing the stewards

Stewards who have lost their ledger [do not start another](one-history.md). Without a quorum of their keys nobody could, since only a council can name its successor.

| option | with the keys | without | verdict |
|---|---|---|---|
| Rebuild the ledger from the charters that peers hold, and skip ahead in the epochs | yes | no | It would move no bytes. But peers do not know whether a term got ready, nor who was evicted or invited, and the hashes of old epochs are gone, so old proofs could never be bridged. We did not build it. |
| Sign a succession to a reserve council in advance | no | yes | It cannot name the history that it follows, so every old proof would be unanchored. Whoever held it could take the network at any time. |
| A genesis that names its predecessor | yes | yes | It changes the genesis format, and every verifier. |
| **A new network, to which owners move their collections** | yes | yes | Chosen. It changes no rule, and adds one request, which lists a collection's proofs. |

The old peers go on serving with no stewards, and the new network has another id, so no epoch can clash. Old proofs verify against the old genesis, and `move` keeps a copy of each.
[`e2e/outside/move_test.go`](../e2e/outside/move_test.go) follows [the operator's steps](../docs/operating.md#losing-the-stewards) after deleting all four stewards' folders.

The price is high. Every byte is copied, volunteers need room for both networks meanwhile, revisions get new numbers, and a collection whose owner has gone can only be read from the old peers.
So stewards should still keep their keys safe, and their disks apart.

## All of it, under load

[`recovery.toml`](../docs/scenarios/recovery.toml) has 14 peers, of which one lies, under 60 reads and 20 writes a second. Three members restart together five times, three are cut off, the power fails at every honest node, and three come back from backups.
In one run at `bfd3b50`, none of 4,024 writes or 11,834 reads missed, the slowest thousandth of the writes took 23 s, and the checker found no broken promise. The backups left gaps, and 15% of the reads were unconfirmed.

## What failed, and our wrong guesses

- **We hoped that four members could fence a term.** They can against one liar, and the design allows for two.
- **A note of a lost record outlived the write-off of its gap.** Members who had all lost the same proof refused to hand over, term after term. The simulator found that within 50 seeds of being given damaged records.
- **A mended record at the very end of the log was cut off as a torn write,** after a power cut had taken its seal. The store then fell short of its mark. One seed in a thousand showed it.
- **An order to prune outlived its damaged record,** so members refused the last copy of an older revision, and could not show why. The order now goes with its record, until repair brings it back.
- **We first left the ledger's waits as they were,** and with a steward silent as well, writes came back after 29.7 s. Stewards now look for silence four times in a heartbeat instead of twice.
- **A cohort that could write again did not mean that every writer could.** In our first run under load, 11 writes that had waited for the new term never heard its newcomers, because another call had found the route. Our tests had looked only at writes that began later.

## Full members

Two full members and a dead one stopped writes of 1 MiB for ten minutes, with five spare peers. The ledger counted the full as live, saw six of seven, and gave the dead one the whole of its `Silence`. Three full members waited for their turns, a quarter of an hour apart. The writer was told only that "4 went along".

From level 5 the ledger counts the live members that have room. A silent member is replaced early if that leaves t or fewer, and only by a peer with room. If fewer than t have room all the same, just enough of the full give way. Two liars who say that they are full start no term by it.

We first made the full wait, as leavers do, until more than f other members had had time to copy the bytes. With all seven full that let four go, which is too few to write, and the rule for a term that cannot open then took a fifth anyway. So the bound is t newcomers in a quarter of an hour. No copy is at stake, since a former member keeps its bytes until t members have proved theirs.
