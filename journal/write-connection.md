# How a write's messages travel

**What ships.** The rounds of a write go by datagram, in [up to twelve packets](../docs/datagram.md#long-requests) each, so a small write by a cold writer takes three round trips and leaves no connection.
The pieces of [a large one](upload-once.md) go over [a TLS 1.3 connection](../internal/transport/direct) with no multiplexer, on the same port as libp2p, wherever plain TCP reaches the member. So do the rounds, when more than one write's worth are on their way.
A connection that has carried little closes after 3 s. We once followed TLS's handshake with a record layer of our own, and deleted it; its last commit is `a5508b7`.

## Three round trips

A cold writer needed TCP's handshake and TLS's between its permit and its vote, which made five round trips (calculated). A proposal with 4 KB takes five packets and a proof two, where a datagram request had only one.

| option | why, or why not |
|---|---|
| Open the connection while the permit is asked for | Four round trips. |
| TCP Fast Open and TLS's early data | Both need an earlier visit to that member, which a cold writer has not made. |
| The member fetches the bytes from the writer | A round trip more, and every client would need a server. |
| **Requests of several packets** | The permit brings the cookie, so the vote and the publication take one round trip each. All three rounds were safe to repeat already. |

Nothing controls the congestion of those packets. So a node has at most 88 KB of them on its way, and anything more goes by TCP, which does. For the same reason the pieces of large writes stay on TCP, and this connection stays with them.

Measured with real packets and a round trip of 400 ms, `lanternpost put` of 4 KB takes 1,269 ms from a new process that knows the route (the median of three).
It took 2,067 until we found that the command first read the name, to warn if it was a folder. It now does that beside the write. On loopback a write of 4 KB costs what it did, 3.7 CPU-ms.

## A connection of their own

The figures from here on are measured, on six cores of a busy machine, between `9809491` and `88d878b`, except for the last table.

A writer needs one stream to each member. For that, libp2p's multiplexer, yamux, gave it only two more goroutines and two more copies. The 28 messages of a write of 4 KB were 17% of its profile.

The figures are CPU-ms for a write, in three runs each.

| | 4 KB | 512 KB | a first write to one member, both ends |
|---|---|---|---|
| libp2p, which is TLS and yamux | 3.13, 2.93, 2.72 | 20.5, 17.8, 18.5 | 2.6, 2.2, 1.6 |
| **TLS alone** | 2.98, 2.28, 2.42 | 16.4, 15.9, 18.0 | not measured |
| TLS's handshake, and then our own records | 2.36, 2.30, 2.79 | 16.0, 15.7, 14.7 | 0.69, 0.70, 0.70 |

Large reads and repair gained nothing from such connections, so they have none. The handshake leaves out Go's post-quantum key exchange, with which that first write cost 0.98 ms, because blocks are public.

## Why the records came, and went

Most of the gain was from losing yamux. We kept our records at first because they said how many bytes were coming. A real link wakes a member for every packet or two, and with `SO_RCVLOWAT` set to the rest of a record it woke only twice for 64 KB.
With packets of 1,500 bytes, that took the peers' time from 10, 10 and 10 s to 6, 6 and 5.

**That option failed on a long path.** At a round trip of 50 ms, many connections were left with a receive window of 40 to 80 KB, which is about 8 Mbit/s, and large writes timed out behind each other.
Storing the first blocks of a scenario stalled about every other run with it, and in none of four runs without. `4a98e4f` has the code.

We took the option out, but left the records, which had lost their reason. They were 170 lines that handled keys and nonces, for a gain within the noise at 4 KB. `94f9e86` removed them.

## Closing early

A peer used to keep a connection from each writer of the last half minute, and in a large network few of them return in that time. So a connection that has carried one write closes after 3 s, unless it was opened soon after another.
The price is one more handshake for a writer that does return. With 20 peers taking 1.4 writes a second each, in one run each:

| the median peer's connections | 16 writers | 140 writers |
|---|---|---|
| before | 16 | 44 |
| after | 15 | 15 |

## Our wrong guess

We expected more of our records than they gave, and then kept them for a use that failed.
