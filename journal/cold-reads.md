# A read in one round trip

**What ships.** A read goes as encrypted datagrams, under a key that is derived from the two identities, so it needs no handshake and leaves no connection.
Its first flight asks every member for its head, one or two for the whole block in case it is small, and each for a share of the pieces in case it is large.
Members answer a stranger at once because it shows a pass, in which the stewards vouch for its address. A second round fetches only what the dead, the liars and the busy have left out.
[The design](../docs/design.md#reading) has the rules, and [the specification](../docs/datagram.md) the packets.

Small blocks now take one round trip, and their p99 is about at its bound in `town` and a quarter over it in `home`. **Large blocks miss theirs in `town` and `home`**, because they queue for the members' uplinks.

## The problem

A real reader asks once in 33 s among 40,000 peers, so it has nothing in common with the cohort. A peer must not send a block to an address that may be forged, so the first round trip
brought only heads and cookies, and the bytes came in a second. On lines that lose packets it was far worse. Each lost packet shrank a congestion window, a member that refused four pieces at once was given up,
and reads failed with "proven, but nobody serves its bytes".

## The result

Measured on real packets, **one run each**, on five cores of a busy machine. These are the built-in scenarios cut to 30 peers and 30 s, with a tenth of the peers silent from the tenth second; the runs end before repair begins.
Two peers lie and two withhold, which is 13%. Each run has about 1,360 reads, so a p99 rests on a dozen. *Before* is `75ff442`. *After* also has [routes in one round trip](routes.md) and writes that upload once, whose pieces share the members' uplinks with reads. Both are from before [the caches](hot-blocks.md) were rewritten.

| ms | up to 64 KB: p50 / p99 | larger: p50 / p99 | calm p99 | storm p99 | damaged p99 | worst window p99 | missed | unconfirmed, % |
|---|---|---|---|---|---|---|---|---|
| `town`, routeless, seed 2: before | 184 / 336 | 295 / 467 | 471 | 385 | 393 | 463 | 0 | 0.0 |
| after | 120 / 182 | 186 / 307 | 295 | 287 | 287 | 287 | 0 | 0.4 |
| `town`, cold, seed 3: after | 69 / 188 | 137 / 256 | 205 | 244 | 256 | 248 | 0 | 0.4 |
| `home`, cold, seed 2: before | 145 / 729 | 516 / 3,146 | 2,851 | 3,047 | 3,178 | 3,015 | 0 | 2.4 |
| after | 100 / 246 | 401 / 1,311 | 1,311 | 1,196 | 1,262 | 1,311 | 0 | 0.4 |
| `home`, cold, seed 3: after | 104 / 246 | 397 / 3,342 | 1,130 | 3,211 | 3,408 | 3,113 | 0 | 1.2 |
| `world`, cold, seed 2: before | 225 / 541 | 483 / 2,294 | 1,933 | 2,163 | 1,114 | 2,163 | 0 | 0.4 |
| after | 197 / 459 | 385 / 1,163 | 1,327 | 909 | 926 | 1,040 | 0 | 0.3 |
| `world`, cold, seed 3: after | 205 / 549 | 459 / 1,229 | 1,229 | 1,065 | 1,130 | 1,196 | 0 | 0.4 |

The bounds at p99 are 200 ms for a routeless reader in `town`, and 200 and 500 for a cold one in `home`. In `world`, one read of the calm's 470 was unconfirmed with seed 2,
and the median small read had its bytes as the fifth head came. It then waits up to a quarter as long again for the other two, so it is within the bound of 1.3 times that round trip.

## Why datagrams

This was decided before `753a175`. Measured, for the transport alone, at 50 ms and 50 Mbit/s: the median of three runs of 100 reads from new identities, with a cookie's round trip included.

| p50, p99 in ms; CPU ms | 4 KB | 64 KB | 1 MiB |
|---|---|---|---|
| TCP | 213, 223; 21 | 324, 336; 24 | 654, 760; 47 |
| QUIC | 110, 120; 28 | 167, 184; 39 | 391, 407; 116 |
| **datagrams** | 104, 110; 2.8 | 115, 123; 3.7 | 332, 342; 15 |

An answer is sealed together with the number of its call, which is never used again, so no recording can make a read look fresh. The price is that there is no forward secrecy, and that a request may be handled twice.

## Proving the reader's address

| option | what a read sends | |
|---|---|---|
| A cookie from each member | 7 packets, twice | It costs a round trip. It stays, for a reader with no pass. |
| A token from any one peer | | Not built. One peer in twenty lies, and would make tokens for its victims. |
| Padding, of which a server may return three times as much (`21b6d02`, removed in `55d755b`) | 465 KB (calculated) | It needs no trust, and no stewards. |
| **A pass from more stewards than can be lying** | 25 packets, 7 KB (calculated) | Chosen. |

Measured in `town` with few writes, one run each, for cold readers: with padding, p50 and p99 were 70 and 121 ms up to 64 KB and 143 and 238 above. With a pass they were 66 and 121, and 141 and 234.
So on the lab's readers, whose links are fast, the two are level. But a reader does not know a block's size, so it must pay for a mebibyte to read 4 KB. On a home's uplink of 20 Mbit/s that takes 190 ms (calculated), which is
more than the round trip that it saves, and it fills the members' downlinks too.

A pass is older evidence than a cookie, so it has two limits. It names the reader's identity as well as its address: every member sees it, and a liar could otherwise aim the whole network at each of its readers.
And a peer sends at most 630 KB to an address on passes, until a cookie comes back from there. So whoever has had an address in the last six hours can draw that much from each peer, once. We accept that; QUIC's tokens have the same weakness.

## What to ask for before the size is known

| option | |
|---|---|
| Each member's share inside the reply with its head | A head would wait for the uplink, and for 130 packets to arrive. At 1% loss, seven heads in ten would need a retransmission (calculated). |
| **Heads, copies and pieces as separate calls** | Chosen. Heads pass all bytes, and a slow member loses only the pieces that it has yet to send. A small block wastes sixteen short calls, until the client has seen that its blocks are small. |
| Reed-Solomon across the members, so that any five shares do | Not built; see below. |

A member aims a guess at its newest revision when the guess arrives, and not when its turn at the uplink comes. A block that is rewritten twice a second would otherwise come in pieces of two revisions.

With liars and the dead, only one large read in ten is complete after its first flight, so a code that needs no second round is tempting. We timed what it could gain, from a record of every call in `town`.
The fifth member's share had arrived after 138 ms at the median and **205 ms at p99**, for routeless readers, against 183 and 305 for the whole read. Coded shares are two fifths longer, and wait behind others that are two fifths longer.
So a code would gain up to 45 ms at the median, but could not meet the bound of 200, and in `home` it would overload uplinks that are already full.

## Loss is not congestion

- A reply's window used to shrink by 30% in every round trip with a loss, and the next call started from there. It now shrinks only while more than one fragment in eight is lost.
- A timeout used to ask for everything again, so it needed a web of rules to tell a lost answer from a queued one. It now asks for the last four fragments, as TCP's tail loss probe does, and their arrival shows what else is lost.
- The server paces a flight, since one piece is more than the router of an 8 Mbit/s line holds.

## Where UDP is dropped

Each path used to be given up by itself: one at a time while none had answered, and after half a second each once a dial had worked. A read took 5.8 s, and was unconfirmed, since it had stopped waiting for the members by then.

The fault is in the client's line, so the finding is now the client's. After 250 ms in which nothing has answered, it tries one target by stream, and further ones ever more seldom. Its datagrams go on meanwhile, so a slow network costs only a few dials.
If its handshake ends before any datagram has come, every call turns to streams. Probes go on, and one answer ends that. A file beside the home's routes carries the finding to the next run. A client that has had answers waits 500 ms, and for three silent targets.

| ms, at a round trip of 50 ms; 28 peers; one run | with UDP | dropped: first call | dropped: a cohort that is new to it | dropped: the same block again |
|---|---|---|---|---|
| `get` | 141 | 741 | 465 to 489 | 271 |
| `put` of 4 bytes | 410 to 465 | 1,086 | 835 | 576 |
| the Go client's `Get` | 104 | 701 | 107 | 53 |
| its `Put` | 265 | 936 | 261 to 367 | 108 |

Every read was confirmed. We then counted where a first read's time went, in round trips after the 250 ms:

| | then | now |
|---|---|---|
| the trial: TCP, libp2p's opening, TLS, and a query | 4 | 2 |
| the way, from that guide | 1 | 1 |
| the members: TCP, the opening, TLS, and the read | 4 | 3 |

The opening agrees on TLS, which is all that we speak, so a dial no longer waits for its answer. That saves two of the three, and one on every other dial. The third was the trial's query, which showed nothing that its handshake had not.
A client without UDP also dialled every steward for a pass, which is given only by datagram. It no longer asks.

| ms with UDP dropped, before → after; 14 peers at 50 ms and 50 Mbit/s; medians of five | 4 KB | 1 MiB |
|---|---|---|
| the Go client's first `Get` | 686 → 536 | 879 → 723 |
| a home's first `get` | 738 → 595 | 969 → 780 |
| its next, of another block | 478 → 387 | 688 → 575 |
| and of the first again | 271 → 227 | 508 → 430 |
| a gateway that has its connections | 59 → 59 | 194 → 214, each between 103 and 252 |

In two more pairs of runs, on starved cores, the first `Get` of 4 KB went from 834 and 846 ms to 663 and 632. With UDP it took 131 and 140 before, and 151 and 139 after.

What is left is the 250 ms, once for each home, two round trips for each new connection, and TCP's slow start, which is about four more for 1 MiB. These were not built, and their gains are calculated:

- **A trial after 100 ms, or at once,** saves 150 or 250 ms of a first read. Every new client that is farther than that from its guides would pay for a handshake, and so would a peer, though UDP works.
- **A sealed request in TCP's first segment,** in place of TLS, saves one round trip on each connection. It is a fourth way to call, with its own admission and replays.
- **TCP Fast Open** saves another, but only on a second visit to a peer, and Linux has it off for servers.

A peer whose own UDP is dropped still costs a new client half a second, if that client needs it.

## What was deleted

- The switch from datagrams to streams under load, with its seven constants (in `9ffb3a7`). Streams suffer on lossy lines, and passed the shaper by. With eight readers to a client, 512 KB cost 1.5 to 1.8 CPU-ms without the switch, and 1.8 to 2.0 with it.
  With 64 on one client, its one socket halves the rate, to 650 MB a second (measured on loopback, one run).
- A path's own round trip and its own window, and the probes for a queue on the caller's own line. Datagrams are timed by the one table of peers.
- The fetcher's pacing, and its count of late sources. A hedge goes only to a source that has overtaken the late one.

## What failed

- **Sharing packets more eagerly.** Holding queries for heads a fixed 2 ms saved no processor time, and made a read among eight take 2.9 ms for 0.7.
- **Giving up on a silent member early.** In `world`, a fifth of all pieces were fetched twice, because far members were taken for dead. A stranger is now allowed the round trip of peers in general, and longer if the heads so far were spread out.
  We also tried waiting for t heads first. The runs above had that rule, but with it a simulated crowd missed its bound in one run of three, so it does not ship.
- **The shaper's estimate of its line.** It took the least of noisy samples, and left a fifth of a home's uplink unused. Mended, it climbed to 80 Mbit/s on a line of 50, because a reader that has just met a peer
  takes a standing queue for distance and reports none. Such reports no longer raise the rate.

## Our wrong guesses

- **That loss was what ailed `home`.** Once it was mended, most of the tail was still there. The hottest cohort is asked for more than its honest, live members can send, and queues for a second. Only caches could help that, and none was recruited.
- **That the round trips of all peers together say how far a stranger is.** They included slow replies and lost packets, so a cold reader waited over half a second to repeat a lost request. Only each peer's least round trip counts now.
- **That four refusals meant that a source had nothing.** They were one refusal, of four requests that had left together.
