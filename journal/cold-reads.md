# Cold reads: calls without a connection

A real reader asks once in 33 s among 40,000 peers, so it has no connection to the cohort. The bound is a p99 of 200 ms up to 64 KB,
and 368 ms for 1 MiB, at a round trip of 50 ms and 50 Mbit/s. Loopback cannot show that, so `internal/transport/wantest`
joins network namespaces through TUN devices and a delay line, with a queue of 50 ms.

    sudo go test ./internal/transport -run - -bench ColdRead -benchtime 100x

Each read comes from a new node with a new identity. It makes the seven calls of a read and waits for all seven; the handlers do nothing, and no proof is
checked. The seven members share one process and one uplink. CPU is that of both ends, without making the reader's node.

## Three ways

Measured: the median of three runs of 100 reads, with the worst run in brackets. The machine was heavily loaded by other work.

| | | p50 ms | p99 ms | CPU ms | with 0.5% loss: p50, p99 (one run) |
|---|---|---|---|---|---|
| 4 KB | TCP | 213 | 223 (238) | 21 | 268, 1,261 |
| | QUIC | 110 | 120 (133) | 28 | 122, 329 |
| | **datagrams** | 104 | 110 (114) | 2.8 | 106, 260 |
| 64 KB | TCP | 324 | 336 (345) | 24 | 333, 1,281 |
| | QUIC | 167 | 184 (191) | 39 | 181, 341 |
| | **datagrams** | 115 | 123 (125) | 3.7 | 117, 337 |
| 1 MiB | TCP | 654 | 760 (1,007) | 47 | 751, 1,626 |
| | QUIC | 391 | 407 (414) | 116 | 713, 2,251 |
| | **datagrams** | 332 | 342 (345) | 15 | 516, 1,428 |

Datagrams meet both bounds, at a tenth of QUIC's CPU for small blocks. QUIC did better than we expected: once a stream names its
protocol along with its first request, a cold call takes two round trips, not three. It meets the first bound with little to spare, and misses the second.

With loss, no way meets the bound at p99. These reads wait for all seven and never turn to another source, so they are the worst case; but
a datagram call does wait 200 ms before its first retry on an unknown path.

## How it works, and what it gives up

The package comment of `internal/transport/datagram` has the format. The caller knows the peer's key from the charter, so X25519 gives
them a secret before any packet is sent.

- **One round trip for a head, two for bytes.** A forged source address must not draw a block, so the first answer carries only a cookie.
  Padding the request cannot avoid that: three times a full packet is less than a 4 KB block.
- **Fresh stays true.** An answer is sealed together with the number of its call, which is never used again, so no recording answers a later call.
- **Replay.** Without a cookie, only a query for no bytes and `Locate` are handled. Anything else can be replayed for the ten seconds that its cookie lasts, from
  its own address. Remembering requests would close that gap, but not across a restart, and would be state that strangers can grow.
- **A request may be handled twice**, since the server forgets a short reply at once. Fragments carry a hash of their reply, so two replies are never
  mixed. Writes always use streams.
- **No forward secrecy.** A stolen identity key opens recorded datagrams. Blocks are public, but an invitation may be among them.
- **The first flight is 96 packets**, against TCP's ten. That is where the gain at 64 KB comes from, and it is unkind to a link with a short queue. The window then
  doubles, shrinks by 30% on loss, and starts lower next time on that path. We have not measured its fairness beside TCP.
- **A stranger can ask for a megabyte and take one packet of it.** The peer reads it and holds it for two seconds, within the same budget as on a stream.
- **Dead or blocked.** ICMP ends a call at once, and 600 ms of silence ends it on a path that has never answered. The call then goes by stream, as do later ones until a probe
  is answered. A path that has worked gets its whole timeout, or a steward's pause would have every peer dial it.

The test of a server's restart in mid-transfer found a real fault. Every ask in flight drew its own "send the request again", and
together they used up the call's allowance of setbacks. A call now obeys one such demand until it has made progress.

## Warm calls

We expected datagrams to be for cold calls only. They are cheaper warm too, unless a stream has a queue to batch. CPU µs for a read's seven calls on
loopback, measured, one run:

| | 4 KB: one reader | 64, a node each | 64, sharing a node | 512 KB: one reader | 64, a node each | 64, sharing |
|---|---|---|---|---|---|---|
| streams only | 937 | 379 | 132 | 3,512 | 1,923 | 1,325 |
| datagrams only | 510 | 139 | 227 | 2,050 | 1,200 | 1,604 |

Our first rule opened a stream for any node that sent 2 MiB a second. It made 64 separate readers of 512 KB cost 1,760 µs against 1,200, so it went.
Now a call takes a stream when more than eight are in progress to that node, or more than two while it sends that much; and it never waits for the stream
to open. With that rule, the median of three later runs:

| | 4 KB: one reader | 64, a node each | 64, sharing a node | 512 KB: one reader | 64, a node each | 64, sharing |
|---|---|---|---|---|---|---|
| streams only | 689 | 267 | 85 | 2,919 | 1,344 | 1,109 |
| as shipped | 536 | 121 | 94 | 2,172 | 1,023 | 1,237 |

So a crowd that shares one node pays about a tenth more than it would on streams alone, and everybody else pays less. The two limits were [raised later](read-cost.md).

## End to end

The figures above are of the transport alone. The lab's `cold` scenario puts the shipped client and 20 peer processes on the same delay line, each peer
behind an uplink of its own. Every read has a new identity, socket and verifier, and knows nothing of who is dead or lying; it has only routes. One peer corrupts
bytes, one withholds them, and two are dead and silent but keep their seats. Times run from when a read was due, and include making the client.

    sudo unshare --net ./lanternlab run cold

The other rows change `sizes`, `wan` or `readers` in that file. All are measured on four cores of a busy machine, over 30 s: about 1,500 reads of small blocks,
or 290 of 1 MiB, so that p99 is nearly the worst. No read was a miss. The figures are ms, of one run unless a worst of three is in brackets.

| | bound | before: p50, p99 | after: p50, p99 |
|---|---|---|---|
| 4 KB | 200 | | 109, **186** |
| 64 KB | 200 | 120, 250 | 118, **184** (184) |
| 1 MiB | 368 | 381, 1,008 | 219, **344** (348) |
| 64 KB, 0.5% loss each way | | 121, 274 | 119, 213 |
| 1 MiB, 0.5% loss each way | | 623, 1,442 | 291, 422 |
| 64 KB, a reader's first read ever | | | 180, 291 |
| 64 KB, 150 ms and 20 Mbit/s | | | 340, 549 |
| 1 MiB, 150 ms and 20 Mbit/s (152 reads) | | | 1,425, 2,163 |

A first read downloaded at most 6,293 bytes of routes. With 20 peers the first peer asked often knows the cohort; a large network adds up to two round trips.

So the transport met both bounds and the real reader met neither. What changed:

- **Heads first.** The reader used to pick one member for the bytes before it had heard from any. A cold first round trip brings only a cookie, so that choice gained
  nothing, and was often of a dead member. It now fetches from the first that answers.
- **Two at the second try.** There is time to be let down once, at 100 to 125 ms, but not twice.
- **Pieces.** A corrupt megabyte was found out only at its end. Pieces of 64 KB take one flight each, come from four members at once, and are checked one by one;
  a false or late one is asked of a member that has delivered. The price is that each of those members reads and hashes the whole block, so only a cold reader 20 ms or more away does this.
- **Lost tails.** A lost last packet waited two round trips and 40 ms, and then cut the path's window to eight packets for the next piece too. It now waits a round trip and a quarter, and counts as one loss.
  At 1 MiB with loss, p99 was 434 before that, and 393 and 422 in two runs after, so we cannot say that it helped.

### What missed at first

- **With loss, both sizes are over the bounds**, by 13 and 54 ms. A quarter of all 64 KB replies lose a packet, and that on top of one bad member is one round trip too many.
- **A reader with a slow downlink.** The bounds speak of uplinks. With `down_mbit = 50`, eight pieces at once overflow the reader's own queue: 1 MiB took 401 and 746 ms.
  Holding back hedges while pieces keep coming made that 373 and 508. Six at once gave 344 and 565, so we kept eight. A window that follows the downlink would be the cure.
  In those two runs the lab's final read-back, many whole megabytes at once through one such downlink, took about 80 s for 40 MiB. We suspect that its hedges compete with what they hedge, and have not looked.
- **1 MiB at 20 Mbit/s** is slow. Two pieces take such an uplink 55 ms, and its queue holds 50, which is the likely cause.

## Through a storm, with loss, and many at once

The three misses above were taken up with a trace of every call in each slow read. All figures are measured over real packets at 50 ms and 50 Mbit/s, on five cores of a busy machine.
"Before" is commit 9809491. Seating is random, so two runs with one seed differ.

| p99, ms; the bound is 200 | before | after |
|---|---|---|
| [distant.toml](../docs/scenarios/distant.toml), seeds 1 to 3, up to 64 KB | 258, 266, 242 | 166, 244, 203 |
| the same, larger, less their transfer | 377, 459, 360 | 191, 393, 262 |
| [lossy.toml](../docs/scenarios/lossy.toml), 64 KB | 238 | 191 |
| the same, 1 MiB, less its transfer | 270 | 170 |

On a quiet machine at `8a42143`, seeds 1 to 3 gave 162, 178 and 182 ms up to 64 KB, and 201, 328 and 188 above.

So with loss both bounds are met. **In the storm only one run of three meets them.** In the runs that we traced, what is left falls mostly in the seconds when seats move and repair fills the uplinks.
Seed 2 reads the most large blocks. Its first "after" run never got to its load, because the first writes [stalled](write-cost.md); its figures are from after that was mended.

Five more runs at about `fe241d5`, with every core of the machine busy, all missed: 459, 207, 201 and 360 ms up to 64 KB, and 770, 307, 315 and 352 above. Write p99 was 0.6 s in two of them, and 4 and 6 s in the others.
The fifth **collapsed**: from the moment that seats moved, which was also when a build took all the cores, every read missed until the load ended. No promise was broken, and repair then finished.
The router and all the readers are one process, so starving it delays every packet. But a reader who hears nothing dials, which costs more still, and that [did keep a collapse going](uplinks.md#the-collapse).

**We expected small replies to be queueing behind large ones. Mostly they were being dropped.** Two pieces at once are half of a 50 ms queue, so three readers overflow it, and a call that
lost its tail waited, fell to eight packets and climbed back: 300 ms for one piece.

- **One piece at a time from each member**, 12 ms apart, which is as fast as it could send them. That also spreads a haul over all seven.
- **Parity.** One packet in 58 mends any one loss. It is asked for only on a path that has never answered within 30 ms. With the spacing, it took `lossy` at 1 MiB from 307 to 195.
- **A tail is given up after a third of a round trip**, once the packets before it have come, and the window starts again from what got through.
- **A cold reader asks two members at once** for a small block, unless it has several reads under way. It costs up to 96 KB.
- **A bug:** until the proof had come, a haul's timers did not wake the read.

Not built: bytes in the first round trip, which needs 22 KB of padding for 64 KB; and a scheduler at the sender, which needs a rate that a peer without `--max-bandwidth` does not know.

### Many reads on one downlink

It was congestion collapse. Each read kept eight pieces in flight and took the queue for a fault of its sources, so it asked more of them; each call began with 96 packets; calls timed out, and a new round threw away the pieces of the last.
The lab had half hidden it, since it gives each port a downlink and a busy client moves to streams. For these runs we changed it to give all ports one of 50 Mbit/s. One run each:

| the lab's read-back | before | after | the link allows |
|---|---|---|---|
| 60 blocks of 1 MiB, 16 at a time | 13 had come after 148 s | 15 s | 11 s |
| 600 of 64 KB, 40 at a time | 41 s; 4.9 fetches for each | 14.5 s; 1.1 | 7 s |

A client's hauls now share a window and a median time for a piece, keep their pieces from round to round, and are used by warm readers too. All calls share a window of packets, which closes at over 3% loss.
Reads share the link evenly, so `restore`, with 12 MB under way, still needs about 10 Mbit/s to finish each within 10 s (calculated).

One reader of 1 MiB on such a downlink is a trade-off against readers with a wide one. One run each:

| a haul's asks | 50 Mbit/s down: p50, p99 | `lossy`, 1 MiB less transfer: p50, p99 |
|---|---|---|
| all at once | 422, 565 | 65, 195 |
| **four, then one each 9 ms until one has come** | 340, 471 | 61, 170 |
| always so paced | 328, 414 | 75, 186 |

On loopback a get costs what it did: 0.196 and 0.194 CPU-ms at 4 KB, 1.77 and 1.73 at 512 KB.
