# Finding a cohort

**What ships.** Every peer holds the whole directory, checked against a hash that the stewards sign. A reader asks five near peers the way at once, and then asks the members for the charter and the block together.
Peers sign their own new addresses, and pass them on with no steward. [The design](../docs/design.md#finding-a-cohort) has the rules.

The figures here are from `b1b6fac` or an earlier commit.

## The problem

Among 65,536 cohorts that change every few hours, a reader almost never has the route that it needs. The directory used to have two levels, a table of regions and a page for each, so a route took two or three round trips before the read could begin.
That was the main reason why [reads were 2.4 times slower](scale.md) among 40,000 peers than among 4,000. A search asked two peers at a time and a third after 150 ms, so with a fifth of the peers dead or lying, one search in 25 waited that long (calculated).
A reader with an old route tried it first, and searched only when it had failed. Every peer fetched its tables from the stewards.

Addresses came from the stewards too. With those down, a peer that moved was lost to everybody, and once the seeds had moved a new reader got nothing from twelve running peers.

## What every peer holds

| option | held by each peer | an hour's change | verdict |
|---|---|---|---|
| Signed charters with addresses, so that a guide's answer proves itself | 80 MB (calculated) | 20 MB (calculated) | Too much for a volunteer. |
| Hints on the word of a neighbour | 4 MB | under 1 MB | One liar's rows would spread to everybody. |
| Hints on the word of f+1 stewards | the same | the same | Stewards are seldom at the same block, and a neighbour cannot show a state that it has passed. |
| **Hints whose hash is in an epoch** | 4.4 MB | 1.3 MB | Any copy can be checked, whoever brings it, and nobody keeps a log. |
| A guide passes the query on | nothing more | nothing more | It would save half a round trip. But members would send bytes to an address that a stranger names, and the reader would have to know that their answers are new. We did not build it. |

The directory is an array of cells, each marked with the epoch that last wrote it. So "what has changed" is "the cells after my epoch", and a newcomer's whole copy is the same request with an epoch of zero.
A cohort names its members by their cells, in three bytes each.

These are **measured** with the shipped tables and messages in one process, without a network, for 40,000 peers in 65,536 cohorts, of whom 5% are replaced in an hour. It is one run, on a busy machine.

    go test ./internal/protocol/common/directory -run - -bench FortyThousand

| | |
|---|---|
| a whole copy | 4.4 MB received, and 50 ms of a processor for both ends |
| heap | 4.5 MiB |
| answering a reader | 30 to 50 µs |
| an hour's changes, pulled every 3 s | 1.33 MB of replies, and 0.7 s of a processor |
| the same, pulled every 20 s | 0.86 MB and 0.3 s; the difference is the signatures on each edition |
| a steward's work to write them | 3 to 5 s an hour |

A real idle peer that had loaded that directory had 16.1 MiB of private memory, and one without it 9.9 (measured). [A full peer](earlier-figures.md#an-idle-peer) had 31 to 35 MiB before, so among 40,000 it would have 37 to 41 (calculated), where the aim is 40.
Addresses are kept as text; packing them would save a fifth of the directory. Peers that restart make new terms too, and if each does so daily, the hour's change nearly doubles (calculated).

How fast news spreads is **simulated**, by a throw-away model of the peers' waits alone, with an edition every 1.8 s and 70 neighbours each:

| peers | age of a peer's directory: median, p99 | pulls a second at all the stewards |
|---|---|---|
| 400 | 6 s, 10 s | 7.5 |
| 4,000 | 10 s, 14 s | 4.9 |
| 40,000 | 14 s, 17 s | 6.2 |
| 40,000, a fifth of them silent | 24 s, 41 s | 3.4 |

A directory that is half a minute old lacks one member of about one cohort in 300 (calculated). That costs a read a third round trip only if fewer than t of the other six confirm it.

## How a reader uses it

A hint cannot be checked, and waiting for two guides to agree would need more guides and still fall to two liars. So the reader acts on every hint as it comes, and sets the answers aside until a charter says who the members are.
A liar can make it send at most a cohort's worth of useless requests, and its invented members never reach the read's tally.

With a fifth of the peers bad, all of four guides are so once in 600 searches, and all of five once in 3,000 (calculated). We took five, to keep them out of p99.9.
A guide loses a point when it is asked, and gets its points back when its word is borne out. So the dead sink with no timeout, and a busy gateway spreads its questions over all 64.

In virtual time, a read takes exactly two round trips with no route, with a route whose members have all been replaced, and with one whose members have all moved. That holds while four guides of the five are dead,
name nobody, invent members, give false addresses or show an old charter, and answer just before the honest one or just after it. It holds for 4 KB and for 1 MiB. With a good route it takes one, whatever the guides do.

On real packets at 50 ms, 40 s of [`misdirect.toml`](../docs/scenarios/misdirect.toml) had a tenth of 20 peers dead and a tenth showing the wrong way. It is **one run** on three cores of a very busy machine, **measured** with timers that we put in for it.

| from the start of 1,269 reads with no route, ms | p50 | p99 | p99.9 |
|---|---|---|---|
| the first honest guide has answered | 52 | 57 | 61 |
| the charter is verified | 104 | 109 | 113 |

No search needed a second wave. The 1,185 reads of the load, of up to 64 KB, had a median of 119 ms and a p99 of 246, and none missed. That tail comes after the charter.

## Saving the guide's round trip

| option | a first read of 4 KB; of 1 MiB, in ms | cost |
|---|---|---|
| Ask guides | 110; 154 | |
| **Hold the directory,** as gateways do | 59; 104 | 4.4 MB, and 0.9 MB an hour |
| A guide passes the query on | about 85; 130 (calculated) | Not built. A head is believed because it is sealed with a key that the reader shares with that member, and the reader does not yet know the members. Each would have to sign or seal a reply to a request that it cannot tell from a guide's invention, and a reader's NAT would drop it. |

The first two are medians of ten new clients, measured among 14 idle peers at 50 ms and 50 Mbit/s.

A client's five nearest guides are all far once it has been carried to another region. So it also asks six, spread over those that it remembers as distant. In virtual time its first answer then takes 15 ms in each of four regions. Where all peers are equally far, it asks no more than before.

### Who holds it

Only gateways did, and programs that called `HoldDirectory`. A home that reads from a thousand cohorts paid for a thousand searches.

| option | verdict |
|---|---|
| Every client holds it | A visitor who reads one block would fetch 4.4 MB for it. |
| A flag | Nobody knows when to give it. |
| **A client earns it** | The bytes that its searches receive are a credit. It pulls when that would pay for a whole copy, and is charged what the pull takes, or the whole price if that fails. So the directory costs about what the searches do at most, and nothing once they end. |
| Keep a half-fetched copy from run to run | It would spare the one slow exit below, but needs a second format that nothing signs. Not built. |

The price is 80 bytes for each cohort, by the length of the prefixes that the client has met, and at least 256 KiB. A search brings about 10 KB, so among 40,000 peers a copy is earned by about 500 of them (calculated).
A home keeps the credit and the copy beside its routes. A pull begins when a call has ended, and `Close` waits for it, for up to 6 s at that size. Otherwise a home that runs only short commands would never finish one. On a line under 6 Mbit/s it takes a command that runs for longer.

To load a copy as peers save it took 23 ms at that size, which is half of the round trip that it saves. Nearly all went to decoding each page for its newest term. With that term stored beside the page it takes 3.4 ms (both measured, by one run of `BenchmarkFortyThousandPeers`).

A copy is taken only if it hashes to an edition that the stewards have signed, and is then only a hint. The guides are asked all the same, so a stale one costs requests and no round trip.

### A write with no route

It took five round trips: a guide, the charter, the permit, the votes and the acknowledgements. A request for a permit names no term, so it now goes to the guide's leads beside the request for the charter. Writes also go by the directory, which they did not.
In virtual time that makes four, and three with the directory (`TestAWriteWithNoRouteGetsItsPermitWithTheCharter`).

Three with no directory would need the charter from the guide, which would then hold 80 MB, and a proposal signed with no permit, whose failure has an unknown outcome.
A clearance and a draft go out only with the route. So `put`, which asks for a clearance, and a large write gain only what the directory gives.

### Guesses at pieces that do not exist

A new client's first read guesses at all sixteen pieces, which for a small block are sixteen wasted requests. We left that. A guide knows the size only of a block that is much read, and a home that went by its last sizes would pay a round trip for the next large block.

## Addresses

| option | verdict |
|---|---|
| Every address is a record that its peer signs, and all are passed around | 2.6 MB more of signatures and 40,000 to check (calculated), and sets that must be compared all the time. |
| **The stewards' directory has the addresses, and a peer signs only a correction** | Normally there are few. Each names the cell and epoch that it corrects, so no clock decides between a peer's word and the stewards'. |

Corrections are compared in 128 groups, by a sum, and a group that differs is sent whole. That is crude, but it has no state. If 15,000 of 40,000 peers moved in a day without stewards, it would cost each peer a few KB a second by the end (calculated).

Nothing can help a reader who knows no address that works. Seeds and stewards' addresses were always outside the genesis's hash, so the cure is a fresher file: `lanternpost reseed` writes one, and gateways serve one.
On real processes with the steward dead, ten peers moved in two halves. New readers got every block at the first attempt, after the first half with the original genesis and after the second with a reseeded one, and a rotten copy was repaired.
With the programs of `up`, all four stewards killed and 11 of 12 peers killed and started on other ports at once, 20 new readers of 20 got their blocks.
In the simulator the stewards stay down for a day, while a third of 18 peers sleep and move every two hours and the one seed that stays loses its disk. New readers find all 144 blocks each time.

### Addresses that a reader can check

Peers hold only signed addresses, but a reader takes them on a guide's word, and settles disputes by votes and by asking at each. That has had bug after bug. None of these designs is built, and the figures are calculated for 40,000 peers, cohorts of seven and four stewards.

| what a guide shows | more bytes in its answer | more checks on a cold read | the directory | a liar can still name |
|---|---|---|---|---|
| **Each member's own numbered, signed addresses** | 490 | 7, or none if they are checked only when two differ | 7.2 MB, from 4.4 | old addresses, which lose to the higher number; invented members |
| The path from a cohort's cell, with a hash of its members' addresses, to the stewards' epoch | about 950, and so a second packet | 3 for each epoch, so up to 15 from five guides | 2 MB more and a tree; a move rewrites twelve cells | an old edition |
| The paths of all eight cells | about 4,800, which is more than a stranger may be sent | the same | a tree | an old edition |

The first is the smallest that ends the disputes. The highest number wins, so one honest word is final, and a client needs one table by identity in place of addresses in each route. The transport would look a peer up there and race its addresses,
and a call would name only an identity. The votes, the disputes, the late answers and the absences would go, which are about 170 lines of `quorum`.
The stewards' signature on the directory does not serve, since it covers a list of all the pages, and so cannot be checked for one entry.

It waits because the signature must go into the enrolment, the ledger's state and the directory's cells, which is a new level, and peers that enrolled before it have none. Until every network has that level, both ways must stay, and nothing can be deleted.
Nor would it stop invented members, whose keys are the liar's own. So it does not end [transport-100](bugs/transport-100.md), and it has no bearing on [transport-210](bugs/transport-210.md).

### Stale copies

A held directory and a guide's charter only say whom to ask. A read is fresh when t members say, during that call, that the charter's term is open.
Among 14 real peers we paused six of a cohort's seven members, one by one until each was unseated, through 258 writes, and then woke them. New clients made 845 reads: 16 with a directory from before, 311 whose first five answers on the way were the first charter,
206 to whom everybody showed it, and 312 with the real guides. None returned less than had been saved, and none failed.

## What failed, and our wrong guesses

- **That a timeout bounds a pull.** Time does not count while bytes are moving, so a neighbour that dripped its reply could have frozen a peer's directory for hours. A pull now has a deadline, which grows only after failures.
- **That any answer makes a good guide.** Liars answer quickest and never miss, so they would have gathered at the top of the list.
- **That the address with most votes was enough.** On real packets 10 reads of 2,141 hung: two liars had outvoted the truth before the reader had acted on it. A member is now asked at every address that it is given, and settles the matter by answering.
- **That an old route needed only one wave of guides.** When they had gone too, the read waited 5 s for the old members, where one with no route turned to the seeds. Both now search alike.
- **That a peer can always find somebody.** In the simulated day a seed came back with an empty disk, and every address that it knew was old. Movers were calling on it all the time, so it now asks one of them.
- **That members could serve as guides to their own cohort.** The near ones were then timed twice, the reader came to think that everybody was near, and it gave up on the far ones.
- **That 4.5 MiB of heap costs 4.5 MiB.** Pages that were decoded among garbage of their own size kept 9 MiB resident. They are now read in place.

## What is left

A writer with no route still needs two round trips before it can begin, since it signs the charter's hash. If every peer that one knows of moves while it is away and the stewards are down, it needs `reseed` too.
No network of more than a few dozen real peers has run this.
