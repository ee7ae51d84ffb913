# Transport: streams and their limits

## What ships

A call takes one of three ways, and on each a node is known by its Ed25519 key.

| way | for | |
|---|---|---|
| datagrams | short requests, and the rounds of a write | [Why](cold-reads.md), and [the specification](../docs/datagram.md). |
| a connection of plain TLS 1.3 | the pieces of large writes, where plain TCP reaches the member | [Why](write-connection.md). |
| libp2p streams: TCP, TLS and yamux | long requests, and whatever the others cannot reach | This entry. [Peers behind NAT](nat.md) have their own. |

Frames are pipelined on one stream for each destination and class. We assemble the libp2p host by hand, and keep our own limits on connections, handshakes and memory.

## The problem

A read is seven calls, and we wanted it to cost under 0.3 ms of CPU in all. So the cost of one small call decides the main job. Anybody may connect, so everything that a connection holds needs a bound.

All figures are measured, on a 32-core virtual machine that was busy with other work, at 753a175 or before. Runs differ by up to a quarter, so
compare within a table. A *read* here is the seven calls alone, with a handler that does nothing, and CPU is that of both ends.

    go test ./internal/transport -run - -bench BenchmarkRead -cpu 8

## Which stream

CPU in µs for a read, with 64 readers; one run each:

| | 4 KB, sharing a node | 4 KB, a node each | 512 KB, sharing | 512 KB, a node each |
|---|---|---|---|---|
| TCP, TLS, yamux | 104 | 330 | 1,155 | 1,747 |
| TCP, Noise, yamux | 107 | 312 | 1,730 | 2,160 |
| QUIC | 117 | failed | 5,215 | failed |

We chose TLS, which ties with Noise on small calls and is up to a third cheaper on large ones. QUIC failed because libp2p's listener
closes connections with "queue full" when 64 callers dial at once. No command could make a node listen on it, and it has since been taken out ([transport-46](bugs/transport-46.md)).

Batching is what makes a stream cheap: the same read costs three times as much when each caller has its own connection.
yamux is much of the rest. Each call crosses its send and receive goroutines and their buffers, and at 512 KB copying
(28% of the profile) cost more than AES (19%). That is why writes later got a connection without it. We wrote no muxer of our own.

A query without a proof is answered on the goroutine that read it, which is quicker than handing it over. A bad disk can block that goroutine, so a node that sees
a query take over a millisecond hands them to others for a while. The first slow one still holds up those behind it.

## Limits

libp2p's own limits refuse by address, and honest crowds share addresses. Ours share out what there is: a sender may hold no more of a
pool than it leaves free, and [when nothing is left](strangers.md) the slowest holder makes way. Known nodes have pools of their own, and
strangers are counted by address. [The design](../docs/design.md#load) lists each mechanism.

libp2p's backoff after a failed dial starts at five seconds; we clear it and wait 200 ms. On Linux, a connection whose bytes go unacknowledged for 20 s is dropped.
A connection with no stream is closed after 15 to 30 s.

| one run each | |
|---|---|
| an idle node, for 60 s | 8 ms of CPU; 3 MiB more PSS than the process had before |
| 2,000 callers holding a stream each | 44 KB of live memory and 1.6 ms of CPU each, at the server |
| 40,000 callers by datagram | 0.9 KB and 0.2 ms each, no failure and no connection |
| an idle connection | closed 75 s after its last call |

yamux buffers 256 KiB for each stream that is not being read, and those bytes are [charged to a pool](bugs/admitted-3.md). The kernel's buffers, up to 4 MiB on the way out of each connection, are outside our pools.

## What failed, and our wrong guesses

- **Writers were goroutines started on demand**, so that an idle stream had none. Growing their stacks through libp2p's layers took 10% of the CPU, so we reuse them.
  In alternating runs the two gave 105 and 133 µs against 97 and 96 (sharing), and 273 and 336 against 259 and 311 (a node each).
- **We expected a gain from copying a block once** on its way into a frame, instead of twice. The runs showed none above their noise.
- **At first only dialled connections had a limit on silence.** The test of a peer whose address changes took 73 s, with its relay still holding the dead connection that it had accepted.
  With the limit on both kinds it took 10 s.
- **That limit was five seconds**, which suited fast lines. On a slow one a single round trip can take as long. At 20 s, a hidden peer whose address changes is away for 22.
- **The budgets first went by identity alone**, and identities are free. Some hundred strangers who each held a megabyte could make large requests fail as busy, and enough of them could take every connection.

## What we deleted

| what | last commit with it | instead |
|---|---|---|
| a record layer of our own after the TLS handshake | a5508b7 | crypto/tls |
| gathering the writes that arrive together | d341fea | each is handled as it comes |
| our own protocols for dialling back and for punching holes | 66f0f59 | [libp2p's](nat.md) |
