# Seating: who sits where, and when a term starts

`internal/protocol/ledger` is a state machine without I/O, so all of this was tried on the shipped code
with simulated peers and real signatures. Figures are **simulated** unless marked, each from a
single run on a shared, busy 32-core machine: counts repeat exactly, times are rough.

    go test ./internal/protocol/ledger -run '^$' -bench FortyThousand -benchtime 1x
    go test ./internal/protocol/ledger -run Invariants -seeds 400

## Moving few seats

Every seat that moves copies about 2.3 GB at full size. A departing peer frees 11.5 seats and a
newcomer needs 11.5. If vacancies go to old peers, from whom newcomers then take seats, each
rotated peer costs 23 moves where 11.5 would do. But handing every vacancy to the newest peer
lets an attacker pick a cohort by joining at the right moment.

So a vacancy goes to the least loaded of *k* random peers, and a peer below its share takes a seat
from another only once in a while. At 40,000 peers and 5% rotation an hour, half of it unannounced,
over two hours after four of warming up:

| k | a newcomer takes a seat every | terms for each rotated peer | seats: 10th percentile, most | transactions, GB a year (extrapolated) |
|---|---|---|---|---|
| 2 | 15 min (Handover) | 19.6 | 10, 14 | 269 |
| 8 | 15 min | 16.9 | 11, 13 | 233 |
| **32** | **15 min** | **14.1** | **11, 12** | **197** |
| 32 | 20 s (Heartbeat) | 21.4 | 11, 12 | 293 |

Patience matters more than choice: a newcomer that is fed at once leaves nobody hungry for the
vacancies. The price is up to three hours before it carries its share. We stopped at 32, where a
given peer is a candidate for under one vacancy in a thousand. In a network of at most 32 peers
everyone is a candidate, and the emptiest wins; randomness protects little at that size anyway.

Rendezvous hashing would be simpler to reason about, but scores every peer for every vacancy,
and a ring moves seats at each join whether or not the cohort is in the middle of a handover.
Neither was built.

Two guesses were wrong, and one test (growth from 7 peers to 60) showed both:

- We thought a peer's hunger could begin only with something that happened to that peer. The
  eighth peer's share was seven eighths of the only cohort, less than one seat, and it stayed
  without any for good. A split now gives every peer a look.
- We thought feeding the hungry would be enough. A share of 7.5 seats stops the hunger at 7, and all
  the halves stayed with the founders, at 11 seats each. Peers over two seats above their share now shed.

Operators are kept apart unless that would load a peer with over twice its share. Otherwise six
lone volunteers beside one large operator would each have to store the whole network.

## Randomness

| seed | what a lying steward can do |
|---|---|
| hash of the block or epoch | as proposer, try any number of times and orders of transactions |
| hash of stewards' signatures | the same: an Ed25519 signer can make many valid signatures |
| commit and reveal | pick which reveals count; each steward must keep state through a wiped disk |
| **a VRF share from each of a quorum** | pick which quorum: 4 seeds with 4 stewards, as a test counts |
| threshold signature | nothing, but it needs a key ceremony at each change of stewards |

Draws depend on the seed, the prefix and the seat, never on time or order, and peers keep their
slots in the pool while others come and go. Replacement does not wait for a new seed, so the next
heir of a seat can be known a heartbeat ahead. A newcomer takes seats from others only under a seed
made after it joined, so grinding its identity buys nothing.

## Telling a lost peer from a lost ledger

With wall-clock timers, a ledger that was down for ten minutes opens every handover in progress
as incomplete in its first block. Yet with no empty blocks, a gap between blocks usually means
only that nothing happened. So waits for peers run on *uptime*: while one is pending the ledger
asks for a block every quarter of a lease, and no gap counts for more than half a lease. An idle
ledger asks for nothing until a charter is due for renewal.

Stewards report silence after one lease, not after `Silence`, and the ledger waits out the rest.
Reports of a mass outage trickle in; had the first of them unseated at once, peers would be gone
before the ledger saw that over half were silent. It also lets a cohort with only t live members
replace a sleeper early. Silence takes over two thirds of the stewards, not just over a third, so that
one liar and one steward with a bad link together unseat nobody.

## Restarts and flapping

A rate limit for each peer is not enough: if a handover takes longer than `Rekey`, one flapping
peer keeps its cohorts closed for ever. The rules look at the cohort:

- While fewer than t members hold the charter's keys, nothing is lost by a new term. It comes after a heartbeat, or at once if all n have restarted.
- A ready term stays open for at least `Rekey`.
- A handover that could finish is interrupted for new keys once, half way to `Handover`.
- Each term gets a whole `Handover`, counted only while t members could vote in it, but a run of terms gets three in all.

With 12 peers, local timing and handovers that take 0.1 s:

| | result |
|---|---|
| all restart within 0.5 s | writable within 0.1 s of the last start, 1 term a cohort |
| all restart over 3 s | within 0.4 s, 2.6 terms a cohort |
| three members of a cohort destroyed | incomplete term written off 45 s after the loss |

If over half of all peers are destroyed, `Outage` (40 s) takes the place of `Silence` (8 s), and
the write-off comes after more than a minute.

## At full size

40,000 peers, 65,536 cohorts, public timing, a block a second; consensus and networking not included.

| | |
|---|---|
| rotation, each hour | 205,000 transactions, 3,300 epochs; 4.4 s to apply, 9.7 s to check signatures |
| losing 200 peers at once | 2,736 terms until all were replaced and ready; slowest block 45 ms |
| state | 190 MB in memory; a snapshot is 121 MB, takes 1.2 s and restores in 0.5 s |
| founding | one block of 2.8 s |
| transactions in a year (extrapolated) | 197 GB, so stewards must prune blocks behind snapshots |

After a year of hourly history on 13 peers (11,789 signed epochs), the first day's stamped proof was
2,122 bytes with 12 signatures, and a day-old one 2,127 bytes with 12.

## How it was checked

Random runs of joins, crashes, outages, convictions, successions and clock jumps check every charter,
restore a twin from snapshots and compare it, require the network to recover, and replay every
transaction. 400 seeds pass. Eight planted bugs (among them wall-clock timers, no outage rule and a
field left out of the snapshot) were each caught. The first run of 400 seeds failed 19, all by faults of the
test: it changed the keys of peers whose first enrolment was still on its way, took an eviction's
report for a gap's, and looked for readiness in the very block that began a balancing move.

## What is not solved

- **Admissions are never forgotten.** Each takes about 500 bytes of memory (measured). If all rotation
  at full size were by new identities, that would be 9 GB a year (extrapolated), and a steward's pass over
  silent peers grows likewise. Returning peers add nothing. (Bounded [since](churn.md).)
- **Bridges cover only epochs in use**, those of current and past charters and of collections. An older
  proof verifies as unanchored once nearly all the stewards who signed its epochs have retired.
- **Prefixes never merge.** A network that shrinks keeps more seats for each peer.
- **A gap can outlive its charters.** Only 64 past charters are kept; beyond that it can only be written off.
- **Capacity is a claim.** The largest counts for four times the default and sixteen times the smallest.
