# Spare copies, for when the ledger fills no seats

**What ships.** A cohort is *stuck* while fewer than t of its members have an open term. After ten minutes of that, its blocks are kept on t+1 peers: the members that are left, and then the first of 96 *hosts* that answer and have room. Holders count, and ask the next hosts. A host counts for itself, pulls what it needs, and then watches the cohort like any holder. A spare copy is a stray, so release brings it home. The code is [`repair/spare`](../internal/protocol/peer/repair/spare/keeper.go).

## The problem

Repair fetched only for seats, and only the ledger gives seats. With two stewards of four killed, and then four of a block's seven holders, none of seven idle peers had a copy a minute later. At 5% of abrupt departures an hour, among 40,000 peers, six hours without stewards lose 24,000 blocks, and twelve lose 1.1 million (calculated). After a day only 30% of the peers are left, nobody can have joined, and 8% of all cohorts have no member.

Only the chosen design was built. The other options were reasoned about, and their figures are calculated.

## When

| option | why, or why not |
|---|---|
| A member has had no lease for ten minutes | The first plan. But when the stewards return after a day, over half of the peers are silent, so the ledger grants leases and replaces nobody for another day. Departures would go on with spares switched off. |
| Always count holders | A roll call of each seat every five minutes, for ever, to learn what the ledger already sees to. It would also fight the stand-ins, which leave cohorts at t holders on purpose. |
| **Fewer than t members answer with an open term** | Chosen. It covers stewards that are down, too few, stuck or waiting, and anybody can check it. The count begins only when a seat is closed, or reconciling meets a silent neighbour, so a healthy cohort sends nothing. |

While the stewards grant leases, a cohort with t live members is not stuck, so there spares begin one death later.

With two stewards of four still answering, stand-ins stayed bare for the whole outage, since those two agreed that they were. A stuck cohort now has no bare seats.

## How many

A cohort loses its blocks if all the other holders go while one is being replaced, which takes about half an hour.

| holders kept | cohorts of 65,536 lost in a day | what the survivors hold at its end | copying when one member sleeps |
|---|---|---|---|
| t, or 5 | 0.15 | 2.4 times their seats | none |
| **t+1, or 6** | 0.005 | 2.8 times | none |
| n, or 7 | 0.0001 | 3.3 times | a whole seat, in most cohorts |

## Who decides

| option | why, or why not |
|---|---|
| Holders push, by `Offer` | Six holders send the same bytes, unless they share them out, and then a liar's share never comes. Worse, the host cannot tell whether it is needed. With a tenth of the peers lying, half of all cohorts have a member who could fill all 96 hosts. |
| The host obeys f+1 holders | Among 96 hosts there are nearly always f+1 liars. |
| **The host counts for itself, and pulls** | Chosen. A request is only a reason to look, so anybody may send one. It uses the pull and the download of ordinary repair, with their pacing, and a download takes each byte once, from whoever serves it. |

Everybody walks the same order, and counts whole copies and hosts that are keeping pace, so seven holders do not make seven each. A host that has no proofs cannot test anyone's claim, so it first pulls one round of them. That is what a false request costs it: about 2 MB for a stuck cohort, once, and seven short messages in five minutes for one that works.

Liars do not leave, so after a day a tenth have become over a quarter, and they gather at the head of the order. Hence a claim counts only with a leaf of a random revision. One who agrees and copies nothing holds its place for five minutes. One who really holds everything, and drops it later, is not caught until it does.

## Which peers

| the order is drawn from | why, or why not |
|---|---|
| peers' ids, with a fixed salt | An attacker grinds ids that come first for the cohort that it wants. |
| the directory's root hash | It cannot be foreseen, but it changes with every edition. While the stewards run and wait, holders would lose sight of their hosts every few seconds. |
| the charter's hash | A reader whose cohort is dead cannot get the charter. |
| **the directory's cells, by prefix and term** | Chosen. The ledger gives out cells, and each term draws anew. Other peers' coming and going leaves the order as it is. Any guide can work it out for a reader, and a new member for the terms that it has taken over from. |

The order of the present term is public, as the cohort is. The directory lists only seated peers, so one with no seat at all is no host.

## Room

A host takes a cohort's blocks only if they fit whole, beside all that its own seats still lack. They may fill its store to 58% when five others hold them, and to 75% when one does, so the last room goes to the last copies. A quota of a multiple of its seats was not chosen: it would refuse a last copy beside an empty disk.

So a whole day at 5% an hour is covered in full only if stores began under a fifth full. At a half there is room for about three copies of everything.

## Finding them

- **Readers** that hear from f or fewer members, or from under t and lack the bytes, ask a few guides for the hosts, and those 24 at a time. The answer is unconfirmed. A log or a listing does not turn to hosts.
- **New members** are offered the copies by release. They also ask the hosts of the terms before theirs when a revision has been missed for a quarter of its wait, so that comes before any report of a loss.
- **The ledger** does not know of spares. They do not heal a gap, since a host cannot show that it has all that was saved. A write-off takes a week, or a vote, or all old members, and a copy that comes later is accepted as ever. So a write-off loses nothing that a spare holds: release drops that only against every member's receipt, or by the owner's order.
- **Surveys** [ask the hosts](bugs/verdict-3303.md) where a reader would.

Spares neither vote nor count in a handover, and release has its old rule, so the model for spin is unchanged.

## What was measured

The simulator ran the shipped peers for a day without stewards (`go test ./internal/lab/sim -v -run NothingIsLostInADay -days N`). Of 40 peers, four claim everything and serve nothing, and 5% of the others vanish each hour. One cohort loses seven more holders on purpose. Heartbeats and audits are rarer than with the public timing, and each of the 40 blocks has 4 KB, so copying takes no time there.

| seed | peers left | fewest honest holders, ever | blocks with no honest member left | lost | bytes moved for each that was copied | slowest new reader |
|---|---|---|---|---|---|---|
| 1 | 14 | 4 | 10 | 0 | 1.02 | 6.4 s |
| 2 | 13 | 5 | 2 | 0 | 1.00 | 5.9 s |
| 3 | 15 | 5 | 3 | 0 | 1.00 | 6.5 s |

A reader's time is nearly all the 5 s for which it waits for members that are silent. The day finds two planted bugs: claims that count without a leaf, after 70 minutes, and hosts that ask no further hosts, after seven hours.

To draw a cohort's hosts among 40,000 peers took 2.6 ms on a busy machine (`go test ./internal/protocol/common/directory -bench HostsAmong`).

On 18 real processes with the tests' short timers, six peers held a block again 5.7 s after the steward and four members were killed, and about 1 s after each later loss. With all seven members killed, a new reader took 20 ms, since their ports refused it at once. Those are single runs on a busy machine. Nothing was run with seats of real size, or with more peers than hosts.

## What went wrong on the way

- A watch that had found its cohort working was made again at once by the same closed seat, which would have called the roll in a tight loop. A watch now stays until it is due.
- The first simulated hour and a half took 58 s of processor time, a third of it in the job that stamps, which read its whole batch from disk again every heartbeat while the stewards were down. It now rests for an eighth of the outage so far, up to its usual period.
- A read of a cohort with two live members asked the five dead ones for the hosts, and took 1.0 s where it had taken 0.5. It now leaves those out.
- A reader did not heed hosts that said that an order hides a revision. It now does if most of those that hold it say so.

## Not done

- A former member that is not among the hosts is neither counted nor copied from. It still offers its copies to any member that lacks them.
- A partition looks like an outage from its side without stewards. A side with many peers makes spares of what it has, within their quotas.
- Spares wait out a day's grace like any stray, counted from when they came.
