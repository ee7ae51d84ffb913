# Peers behind NAT

## What ships

A peer finds out whether it can be dialled, and becomes reachable if it cannot, with libp2p's protocols. None is ours any more.

| job | by | what we add |
|---|---|---|
| learning one's address | identify's messages | They are sent only when a node has a question, and not on every connection. |
| being dialled back | AutoNAT v2 | We choose whom to ask, and go on until two agree. Dial backs are shared out like handshakes. |
| relaying | circuit v2 | We choose the two relays, and keep them. On a full relay whoever has most makes way, and relayed bytes count against `--max-bandwidth`. |
| hole punching | DCUtR | The hole is punched from the port that talks to the relay, so a client needs no listener. A refused dial is repeated at once. |
| port mapping | libp2p's UPnP and NAT-PMP client | It starts only once a peer is known to be hidden, and maps the port for datagrams too. `--no-port-mapping` forbids it. |

We do not use libp2p's stock host, its identify service or autorelay. A client sends nothing for any of this until it meets a hidden peer.

A peer enrols each new address in the ledger. Every lease carries a digest of its cohort's addresses, so the other members fetch the route again at their next heartbeat. The peer also [tells its neighbours itself](routes.md).

## The problem

Most volunteers are behind a home router. Our first answer was two small protocols of our own, one to be dialled back and one to punch holes; 66f0f59 is the last commit with them.
They had never met a real router, and they could not ask a router to forward a port. So a hidden peer got no datagrams, and every cold read of it crossed a relay.

## The options

1. **Our own protocols**, as above.
2. **The stock host**, with identify, both versions of AutoNAT, autorelay and DCUtR. We built it only as a program for measuring, with autorelay's delays cut to a second or less.
3. **libp2p's protocols under our own policy**, which ships.

All figures are measured. The first table is from `wantest`: twelve public peers and a hidden one behind a port-restricted NAT, at a round trip of 50 ms and 50 Mbit/s. They are medians of five runs, and of six for the stock host.

| | ours | stock | what ships |
|---|---|---|---|
| from its start until a hidden peer announces relays | 4.5 s | 17.3 s | 4.5 s |
| the same, where the relays' addresses are ones that libp2p does not count as public | the same | never (150 s, one run) | the same |
| after its address changes, until the routes that others hold work again | 21.8 s | 33 to 38 s in three runs; never (120 s) in three | 21.8 s |
| a new caller gets 1 MiB by relay, and has a direct connection | 1.15 s | | 1.25 s |
| a cold writer's first call of 100 KB, to a public peer | 446 ms | | 445 ms |
| the same, to a hidden peer | 925 ms | | 913 ms |
| the transport's test program | 23.7 MB | 35.1 MB | 25.6 MB |
| `lanternpost` | 76.9 MB | | 77.5 MB |
| lines in `internal/transport/p2p`, without tests | 1,671 | | 1,888 |

Of the stock host's 17.3 s, 15 are the delay with which AutoNAT v1 starts, and autorelay waits for that. Of the 21.8 s, 20 are the time for which a connection may be [silent](transport.md#limits).

The second table is from the real programs: four stewards and nine empty peers with the public timings, four of them behind Linux's own NAT. They are medians over two such networks.
PSS is low because some 25 processes shared the program's pages, so read the differences. A full peer may take 40 MiB.

| an idle peer | ours | what ships |
|---|---|---|
| public: PSS, and CPU in a minute | 11.9 MiB, 30 ms | 12.2 MiB, 29 ms |
| hidden | 11.9 MiB, 24 ms | 12.2 MiB, 30 ms |

## Why we chose

A peer can afford libp2p's protocols. It could afford the stock host's memory too: an idle one, alone in a process, took 2.4 MiB more PSS than what ships, and 7 ms of CPU a minute against 2 (medians of three). But the stock host breaks promises:

- **Autorelay draws new relays whenever it loses its connections.** A relay's address is part of the hidden peer's, so a home line that changes its address leaves every reader with a route that leads nowhere.
- **Five strangers can use up AutoNAT.** They sent twelve empty requests each, and a sixth caller was then refused. The limit is 60 a minute for all.
- **Identify keeps what strangers say.** A connection held 140 KB, and 361 KB when the stranger described itself at length (both ends in one process, 100 connections).
- **The relay's places go to whoever comes first**, and nobody ever makes way. We read that in its source and did not measure it.

We hoped for a much shorter package, and **it is 217 lines longer**. Port mapping is about 60 of those, limits on strangers that we lacked before about 50, and the way round a panic in the library about 45. The rest is because
the protocols were the small part of our code, and the policy is still ours. We chose them all the same, for protocols that have met many real routers, and a dial back that must bring a nonce.

## Port mapping

We tried it only inside network namespaces, against miniupnpd 2.3.1 and nftables, in three runs. No test in the repository turns it on.

- By UPnP, a peer was reachable directly 5 to 14 s after it had found itself hidden, on one outer port for both TCP and UDP. When the router's address changed, it had found the new one 17 to 19 s later.
- With `--no-port-mapping` the router saw no packet of either protocol.
- **NAT-PMP does not work on Linux.** go-libp2p 0.52 asks go-netroute 0.4 for the route to 0.0.0.0, which that refuses, so no request is ever sent. We have not tried other systems.
- When the peer stops, the library removes only one of the two mappings. The other is left to its lease of a minute, or for good on a router that grants no leases.

## Under load

In the network of the second table, four clients, two of them behind NAT, wrote and read back blocks of up to 512 KB for 100 s, each call in a new process. Meanwhile a relay was killed, and a hidden peer's router changed its address.
The first two runs found a panic and stale addresses, both described below. In the two runs after those were mended, all 1,089 writes and as many reads succeeded, with the right bytes. The slowest took a second, on busy cores.

## A first read

With half of 14 peers behind NAT, at 50 ms and 50 Mbit/s, we timed 20 new clients with no route, each reading twice. One run each, measured.

| | median first read of 4 KB; of 1 MiB, in ms | unconfirmed, of 40 |
|---|---|---|
| no peer behind NAT | 110; 154 | 0 |
| half, through circuits alone | 470; 470 | 18 |
| **half, with sealed questions through the relays** | 162; 222 | 0 |
| none, but the client's UDP is dropped, and it has not found that out before | 699; 893, and [now less](cold-reads.md#where-udp-is-dropped) | 0 |

A circuit needs two handshakes, one inside the other. Readers gave up on those members, and so lacked five heads. A question for a head now races the circuit, and the first flight asks hidden members for no bytes.
We did not relay whole datagrams, since a relay could then claim any address for a caller, and would carry all the bytes. A cohort whose members are all hidden still waits for circuits to send its bytes.

### What a relay, or its callers, can do

The sealing held under review. An old reply, the letter itself, an empty or unsealed reply and a refusal are each ignored, and the call waits for the other relay. Letters and packets draw their nonces from one counter,
and their associated data begin with different bytes. A relay passes nothing on for an address that has shown neither a cookie nor a pass. The faults were all ways to deny service, and each has a test in `forward_test.go`:

| fault | now |
|---|---|
| No letters were sent once a circuit was open, so its relay could stall or cut every call. | They follow when the circuit fails, or is 40 ms later than its least round trip. |
| One caller could take all the letters that a hidden peer accepts from a relay. | The relay shares them out by account. |
| A mute hidden node, which anybody can be, held the room for the letters to all the others. | Each has its own. |
| Fifty letters of junk from a stranger took all the relay's credit at the hidden peer. | They cost only the stranger's. |
| A relay that filled its own queue had a warning of overload sealed into an honest member's head. | A letter's reply has no warning from the queue. |
| Whoever had a place on a relay could act as that relay's relay, and so have it derive keys beyond a stranger's ration. | A node takes letters only from relays that it has chosen. |

A relay can still stall the bytes on a circuit, and the read then takes them from another member.

## What failed, and our wrong guesses

- **We first turned DCUtR down**, believing that every client would have to run identify and know its public address from the start. Its address filter lets us find the address only when a hole is wanted.
- **DCUtR missed a caller that has no firewall**, in one run of 16 on busy cores. Such a machine refuses a connection until its own dial has begun, and all three tries fell outside that moment.
  Each end now dials again at once, up to 20 times. `TestHoleIsPunchedWhenTheTwoEndsDialAtDifferentTimes` fails without that.
- **A hidden peer stayed unreachable** in our first run of the real programs. It had fetched the directory just before the network was founded, and would have kept that empty one for up to half an hour, with nobody to ask.
  It now fetches it again, and asks its neighbours too. From `join` to relays then took 29 to 35 s, founding included, where it had taken 64 to 68.
- **Announcing relays did not make a peer reachable.** Members fetched one seat's route every fifth heartbeat, which is 20 minutes for twelve seats (calculated), and until then they sent clients to the old address.
  With three such members in a cohort, 5 writes of 1,317 failed. The digest in the lease replaced that regular fetch.
- **Four `get` commands of 1,532 panicked** as they ended. libp2p's swarm dereferences nil if it is closed while it picks the addresses for a punch. Closing now makes those dials fail, and waits for them.
- **A connection through a punched hole was not counted at the gate**, since it looks like one that we made. Strangers could have held any number open at a hidden peer.
- **Known nodes that came by libp2p over TCP were counted as strangers.** The gate waited for a call of `SetPeer` that the library never made. It now learns the identity when the connection is announced.

## What is still weak

- No real router has been tried. Two ends that are both behind symmetric NAT keep the relay.
- A public peer learns that it has become hidden, or has a new address, only at its next survey, up to five minutes later. One with a mapped port hears of a new address from its router.
- A client keeps a member's old addresses beside its new ones until the term ends. If one of them is a relay's, it sends that member no datagrams.
- A peer that stays hidden gets no datagrams, so cold reads of it are slow.
- A peer that listens on both IPv4 and IPv6 finds out only about IPv4, which is the open bug [transport-210](bugs/transport-210.md).
