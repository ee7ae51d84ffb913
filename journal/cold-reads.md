# Cold reads: calls without a connection

**What ships.** Small requests go as encrypted datagrams, under a key that is derived from the two identities, so a call to a stranger needs no handshake and leaves no connection. The pieces of large writes and sustained traffic use streams.
[The specification](../docs/datagram.md) has today's packets and timers. The figures and limits below are from when datagrams were first built, before `753a175`.

## The problem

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

The caller knows the peer's key from the charter, so X25519 gives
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
Our next took a stream when more than eight calls were in progress to that node, or more than two while it sent that much; and a call never waits for the stream
to open. With that rule, the median of three later runs:

| | 4 KB: one reader | 64, a node each | 64, sharing a node | 512 KB: one reader | 64, a node each | 64, sharing |
|---|---|---|---|---|---|---|
| streams only | 689 | 267 | 85 | 2,919 | 1,344 | 1,109 |
| that rule | 536 | 121 | 94 | 2,172 | 1,023 | 1,237 |

So a crowd that shares one node pays about a tenth more than it would on streams alone, and everybody else pays less. The two limits were [raised later](read-cost.md#datagrams-or-a-stream).

## End to end

The figures above are of the transport alone. [Load at a caller](calling-load.md#cold-readers) has those of the whole reader, among liars and dead members, and what it took to meet the same bounds there.
