# Seating: who sits where, and when a term starts

**What ships.** This is level 4. Level 5 keeps the lots and the candidates, and [changes the points, the weights and the pace of growth](capacity.md).
Each identity draws one lot, from a seed made after its admission, and the lot fixes 16 points on a ring.
A cohort's candidates are the first 14 present peers on the ring from its prefix on, which is twice its seats. A seat only ever goes to a candidate, or back to a peer that has had it. Of the candidates, one that still has the bytes comes first, and then the least loaded, of another operator if there is one.
A peer that returns within a week takes back its own seats, as [sleepers](sleepers.md) describes. Its weight is what its invitation vouches for, or less if it says so.
The cohorts double when there have been peers enough for a whole week, counting at most 16 for one invitation or operator.

`internal/protocol/steward/ledger` is a state machine without I/O, so all of this was tried on the shipped code with simulated peers.
Figures are **simulated** unless marked, on a shared, busy machine: counts repeat exactly, and times are rough. Weeks and minutes are those of the public timing.

    go test ./internal/protocol/steward/ledger -run OnePercent -v -siege-days 365 -siege-seeds 20 -timeout 0
    go test ./internal/protocol/steward/ledger -run '^$' -bench 'Rotation|FreshIdentities|FortyThousand' -benchtime 1x
    go test ./internal/protocol/steward/ledger -run Invariants -seeds 400

## The problem: a seat could be drawn again and again

Until 753a175, a vacancy went to the least loaded of 32 peers drawn afresh, and a peer short of seats looked into 8 fresh cohorts every quarter of an hour.
Each draw was fair, but a peer could have as many as it liked: it claimed a huge disk, left whenever it disliked its seats, and came back with no load.

We wrote the attack first. Among 1,000 peers, of which 5% are replaced by new identities each hour, gangs of ten each aim at one of the 1,024 cohorts.
All claim a terabyte. The test calls the ledger below its signature checks. The table gives how many of 20 seeds passed f = 2, and how many reached t = 5.

| each identity, until it is seated in the target | before, in 30 days | now, in a year |
|---|---|---|
| never leaves | 5, 0 | 0, 0 |
| leaves and returns | 20, 19 | 0, 0 |
| goes silent, and returns with new keys, store and capacity | 20, 1 | 0, 0 |
| refuses other seats by saying that it is full | | 0, 0 |
| waits for each vacancy with no seats | 20, 18 | 0, 0 |
| does that where its lots happened to fall best | | 18, 0 |

No gang with a given target held over two seats there. The twenty years take about 50 CPU-minutes. An earlier run, at 291e54b and with one gang fewer, differed only in that the last gang passed f in 15 seeds.
Getting suspended from unwanted seats won at most two in the target before, and suspension no longer exists. A peer's operator is in its invitation, so it cannot change that.

## Options

A departing peer frees 7.2 seats here, which is the least that can move. "Within reach" is the calculated chance that, at some time in a year, enough of a gang of ten are candidates of one given cohort.
It bounds every strategy, since nothing that a peer does moves its points. The rest is `BenchmarkRotation`, one run of ten days.

| | f+1 within reach | t within reach | seats moved for each departure | seats of a peer: 10th percentile, most | ledger µs for each departure |
|---|---|---|---|---|---|
| fresh draws, as before | always | always | 9.4 | 7, 8 | 190 |
| plain consistent hashing: the nearest 7 always sit | 0.06% | 0.00001% | 14.0 | 5, 14 | 260 |
| the least loaded of 7 candidates | 0.06% | 0.00001% | 10.9 | 5, 10 | 230 |
| **of 14** | **0.28%** | **0.0003%** | **9.9** | **7, 8** | **240** |
| of 21 | 0.65% | 0.0017% | 9.1 | 7, 8 | 200 |
| of 35 | 1.9% | 0.013% | 8.3 | 7, 8 | 270 |

Plain consistent hashing would have let us delete all of the balancing. But it moves a seat when a peer comes and again when it goes, loads some peers with twice the mean, and can follow neither capacity nor operators.
Seven candidates cannot either: three times the capacity drew exactly as many seats. Fourteen is the fewest tried that passed the tests of balance, capacity and operators, and each step beyond costs much more in safety than it saves in moves.
All but the second row differ only in `candidatesPerSeat`; that one was a patch of a few lines, which we did not keep.

Rendezvous hashing gives much the same chances, but scores all 40,000 peers for each vacancy, and all 65,536 cohorts for each hungry peer (reasoned, not built). A ring reads a few neighbours.
Weighting the ring by capacity would let a larger disk, real or not, buy candidacies. So capacity decides only how many of its candidacies a peer takes up, and no peer carries much over twice the mean.

## Moving few seats

Every seat that moves copies about 2.3 GB at full size. Vacancies must move anyway, so they should do the balancing. A peer a whole seat below its share takes one from a member only
when none of its candidacies has had a vacancy for a day; [sleepers](sleepers.md) has the figures. The table above is from when that wait was a quarter of an hour. Peers over two seats above their share shed one as often.
Operators are kept apart unless that would load a peer with over twice its share; otherwise six lone volunteers beside one large operator would each have to store the whole network.

A peer that returns takes the very seats that it left, at once. It need not still be a candidate, since it could have kept them by staying. In a quiet network every cohort is then exactly as it was.
One that had left by choice must rest a quarter of an hour for each seat before it can do so again.

A peer that says it is full sheds one seat at each turn, first where most members are full, and is given none while another candidate has room. It stays on the ring:
if it left, a writer could fill one honest peer after another until the candidates were its own.

A full member has [64 MiB of headroom](recovery.md#a-full-disk) for a handover. Beyond that, it may be unable to store the pending proposals. The ledger used to take a term that never got ready for one whose old members were gone. A check from outside showed the result: with three disks of seven full,
the cohort's terms were written off every 38 s, and every block had a gap for good, though nothing was lost. Now that clock stands still while full disks explain the wait, and the full give their seats at once to candidates with room.
If there are none, the term stays closed until somebody makes room: reads are unconfirmed, and even deletes are refused. Carrying a proposal without its bytes would avoid that, but later handovers could then not rely on that member. We did not build it.
Our first form of this left such a term waiting for days if a member had restarted once before it was given room. A new term now starts as soon as t members have room.

## Splitting for growth that lasts, and merging again

Prefixes used to split as soon as enough peers were present, and never merged, so one invitation with 2,000 uses took a network of 50 from 64 cohorts to 2,048 for good.

| split by | why not, alone |
|---|---|
| peers of long standing | at 5% an hour hardly anyone is a week old, and a patient visitor is |
| data held | the ledger does not know it, and cohorts also spread the load of reads |
| a count that has lasted a week | patient visitors again |
| at most 16 peers for an invitation or operator | an inviter may sign 2,000 invitations for one weekend |

The last two together ship, with one doubling a week. After 2,000 visitors on one invitation, or of one operator, have stayed a year, there are still 64 cohorts; so too after 2,000 with an invitation each have stayed six days.
A network is founded with the cohorts that suit the `founding_peers` of its genesis, whoever invited them.

That still let visitors with one invitation for every 16 double the cohorts for good in each week that they stayed. We had believed that prefixes could not merge, because a charter names one predecessor and the proof format is fixed.
That was wrong: the field is only a hash, no verifier of proofs follows it, and so it can be the hash of two. The cohorts now halve after a week with too few peers.

| how to merge | what follows |
|---|---|
| at once, under the members of one half | all seven holders of the other half change together, and its reads fail until repair has caught up (reasoned) |
| never, but seat both halves alike | the charters, leases and reconciliation of both remain |
| **move one half's seats one at a time, and then join two cohorts that have the same members** | ordinary rotations, and one handover in which nothing is copied |

In the ledger's model with public timers, 200 visitors take a network of 50 from 64 cohorts to 256, and it has 64 again 15 days after they have left. One seed of the simulator in 19 begins just before a merge.

## Randomness

| seed | what a lying steward can do |
|---|---|
| hash of the block or epoch | as proposer, try any number of times and orders of transactions |
| hash of stewards' signatures | the same: an Ed25519 signer can make many valid signatures |
| commit and reveal | pick which reveals count; each steward must keep state through a wiped disk |
| a VRF share from each of the first quorum | as proposer, pick which quorum: 4 seeds with 4 stewards, 21 with 7, and 4,368 with 16 |
| **a VRF share from each steward, or a heartbeat's wait for the rest** | keep its own share back: 2 seeds for one liar, as a test counts |
| threshold signature | nothing, but it needs a key ceremony at each change of stewards |

The beacon now runs only for newcomers. A lot comes from a round that *opened* after the admission, since the shares of an open round may have been seen. So grinding an identity buys nothing, and a newcomer waits a heartbeat or two.

We first ended a round with the first quorum, having counted the seeds only for four stewards. But each seed to choose from is another lot for an accomplice, and a larger council has many more.
With one liar among seven stewards, ten identities among 1,000 would have had f+1 candidates in a chosen cohort 49% of the time, and among sixteen stewards always. Now it is 0.2%, whatever the council's size (all calculated).
The price is that, while a steward is down, each round takes a heartbeat longer.

## Telling a lost peer from a lost ledger

With wall-clock timers, a ledger that was down for ten minutes opens every handover in progress
as incomplete in its first block. Yet with no empty blocks, a gap between blocks usually means
only that nothing happened. So waits for peers run on *uptime*: while one is pending the ledger
asks for a block every quarter of a lease, and no gap counts for more than half a lease. An idle
ledger asks for nothing until a charter is due for renewal.

Stewards report silence within one lease, not after `Silence`, and the ledger waits out the rest.
Reports of a mass outage trickle in; had the first of them unseated at once, peers would be gone
before the ledger saw that over half were silent. It also lets a cohort with only t live members
replace a sleeper early. Silence takes over two thirds of the stewards, not just over a third, so that
one liar and one steward with a bad link together unseat nobody.

## Restarts and flapping

A rate limit for each peer is not enough: if a handover takes longer than `Rekey`, one flapping
peer keeps its cohorts closed for ever. The rules look at the cohort:

- While fewer than t members hold the charter's keys, nothing is lost by a new term. It comes at once if the present one was ready or all n have restarted, and otherwise after a heartbeat.
- A ready term stays open for at least `Rekey`.
- A handover that could finish is interrupted for new keys only when it has outlasted the old leases.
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

40,000 peers, 65,536 cohorts, public timing, real signatures, a block a second; consensus and networking are not included. One run each.

| | fresh draws | now |
|---|---|---|
| terms for each rotated peer, where 11.5 is the least | 14.1 | 14.5 |
| seats of a peer: 10th percentile, most | 11, 12 | 11, 13 |
| an hour of rotation, which is 205,000 transactions: applying, checking signatures | 1.9 s, 6.7 s | 2.5 s, 6.4 s |
| losing 200 peers at once: terms until all are replaced and ready, slowest block | 2,725, 21 ms | 3,758, 21 ms |
| state in memory, and as a snapshot | 199 MB, 123 MB | 232 MB, 134 MB |
| founding, in one block | 2.7 s | 1.0 s |

A year's transactions come to 197 GB (extrapolated), so stewards must prune blocks behind snapshots.

## What failed, and what we guessed wrong

- We thought that fair draws were enough. They are not even for a gang that does nothing: it stays while honest peers leave, and keeps whatever it wins.
- We first turned a ring down because it moves seats at every join. It need not, if it only names the candidates.
- Giving seats back at every return let twenty flapping peers cause several times the work of all honest rotation. Hence the rest between returns.
- A newcomer could wait for its lot for ever on an idle ledger, because the beacon asked for no block of its own. It had never needed to.
- We thought that a peer's hunger could begin only with something that happened to that peer. The eighth peer's share was less than the one seat there was, and it stayed without for good. A split now gives every peer a look.
- We thought that feeding the hungry would be enough. A share of 7.5 seats stops the hunger at 7, and all the halves stayed with the founders. Hence the shedding.

Random runs of joins, crashes, outages, convictions, successions and clock jumps check every charter, restore a twin from snapshots and compare it, require the network to recover, and replay every transaction. 400 seeds pass.

## What is not solved

- **A gang can look for where it is lucky.** Ten identities have f+1 within reach of about three cohorts in 1,024, and as lots are for life, that lasts. They cannot choose which, so they cannot choose whose blocks.
  The chance that any cohort has t within reach is 0.3% (calculated).
- **Each use of an invitation is a lot.** A gang that gets ten *new* identities a day, which is about 1% of all admissions, and keeps the lucky ones, passed f after 16 to 52 days and reached t after 83 to 177 (five seeds).
  So invitations with many uses should name an operator, whose peers are kept apart.
- **Each lying steward doubles the seeds to choose from,** so one gives an accomplice two lots for one invitation, and five give it 32 (reasoned). The simulated years have no lying steward.
- **Operators are kept apart only among the candidates.** With only four or five operators in a large network, some cohorts will seat three peers of one (reasoned).
- **A network that grows on one invitation stops splitting,** and two halves of which only one has lost terms never merge, since the other would then seem to have a gap.
- **A full peer fills up again.** Once it has released the copies of the seats that it shed, it asks for its share as before, unless its operator lowers `--max-disk` (reasoned).
- **A gap of over 60 failed handovers outgrows its charters.** Only 64 are kept, and it can then only be written off. Terms that got ready do not count.
