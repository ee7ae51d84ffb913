# Uploading a block once

**What ships.** A writer whose line has no room for [whole copies](whole-copies.md) sends each byte of a block over 8 KB once. It deals the block's pieces among the members, tells each whom to fetch the rest from, and proposes only when t of them have it all.
The code is [`protocol/client/upload`](../internal/protocol/client/upload), and [the design](../docs/design.md#uploading-once) has the steps. A smaller block goes whole to every member, [by datagram](write-connection.md).

All figures are measured, on a busy shared machine, in **one run each** unless more are listed. They come from the commits between `ea68a0f` and `6d835dd`, and those just after.

## The problem

A writer used to send seven copies, so a mebibyte took three seconds through 20 Mbit/s. It sent them again after every lost race, and to every member that the proof had overtaken.
On `home` and `world` with 60 peers, 27% of writes were missed.

## Stripes, or a relay

We built both. With **stripes**, each member gets a share of the pieces from the writer. With a **relay**, the member with the fastest uplink gets them all, and the others fetch from it. Neither is trusted.
The relay is in `c6a50be`, behind `-tags relay`, and was removed in `6d835dd`.

This is the real program behind a line of 20 Mbit/s, 50 ms from 14 peers that have 50 Mbit/s each. A `put` is a new process with no connection, and its figure is the median of nine.
Bytes are those that crossed the writer's line, with headers and handshakes. [`BenchmarkHousehold`](../e2e/household_linux_test.go) repeats it.

| | members | stripes: ms | bytes sent for each | relay: ms | bytes sent for each |
|---|---|---|---|---|---|
| `put` 256 KB | honest | 828 | 1.17 | 1,308 | 2.09 |
| | two stall | 972 | 1.20 | 1,330 | 1.20 |
| | two withhold | 1,037 | 1.55 | 1,204 | 2.09 |
| `put` 1 MiB | honest | 1,506 | 1.10 | 2,564 | 2.85 |
| | two stall | 1,685 | 1.10 | 2,471 | 2.21 |
| | two withhold | 1,971 | 1.44 | 2,765 | 3.68 |
| `add` 40 MiB, as a share of one TCP copy's speed | honest | 0.81 | 1.11 | 0.73 | 1.11 |

A relay must send six copies through one volunteer's uplink. That takes longer than the writer's own copy did, so the writer loses patience and sends more itself.
A lying relay costs the whole block again, where a lying member costs its stripe. A relay would win only if it had a far better line than the members, and a network of volunteers has no such peer to count on.

An earlier attempt (`1d9dd74`, removed in `b5ebb97`) sent whole copies to three members, who passed them on. It doubled the slowest reads, because the copies did not yield to readers. They do now.

## Large files

These are shares of the speed of one plain TCP copy through the same line. The file takes that copy 17 s, so the second or two that a command takes to begin and end weighs about a tenth.

| line | `add` | its bytes for each | `restore` |
|---|---|---|---|
| 5 Mbit/s | 0.80 | 1.13 | 0.71 |
| 20 Mbit/s | 0.81 | 1.11 | 0.80 |
| 50 Mbit/s | 0.78 | 1.10 | 0.81 |

`add` meets its aim of 0.75, narrowly: other runs, beside other work, gave as little as 0.59. **`restore` misses its aim of 0.85.** It reached 0.90 to 0.93 with the reads and folders of `75ff442`, which asked for nothing on a guess.
Its window keeps a short queue overflowing, and some pieces then come twice. A smaller window (1.5 times the path's capacity, for 3) wasted less but left the line idle, and gave 0.70 at 20 Mbit/s.

Later, on three busy cores, `add` through 20 Mbit/s had 0.76 and 0.78 at `45f37656`, and 0.65 to 0.73 once whole copies and much else had come. The next write waited for the last piece of every earlier one, which was often on a starved connection. It now waits only for most of them, which gave 0.77 and 0.75. **An aim of 0.85 is missed.**

By `7c79709e` it had fallen to 0.64 and 0.67, and the line carried 1.49 and 1.43 bytes for each. Sources were refusing a quarter of the orders as busy, though they had 50 Mbit/s and no readers, and the writer then sent those pieces again.
A writer with a large file now has a busy source asked up to four more times. In traced runs it sent no piece twice, where it had sent 14 and 28% more than the file, and its line carried 1.16 bytes for each.
Their host was too busy to time them well: `add` took 28.0 s against 29.5, in one run each. Twelve tries saved no more bytes than four. To start the next write sooner (`61d79543`, `XA=0.4`) gave 25.8 and 26.2 s against 27.2 to 30.0. That is not kept; [timed again](guards.md#starting-the-next-write-sooner), it gained three points of the line. **We have not found why the sources are busy,** and the aim is still missed.

The line also drops some of what the writer's machine sends, since several TCP flows share a queue of 50 ms. Counting those packets too, `add` sent 1.5 bytes for each at 5 Mbit/s, and 1.3 at 20.

## In a busy network

| | peers | writes missed, before | after | write p50, ms, before | after | repair ended, before | after |
|---|---|---|---|---|---|---|---|
| `home` | 30 | 10.3% | 0.5%, 0.9% | 1,868 | 2,654, 2,982 | yes | in one run of two |
| `world`, seed 1 | 15 | not run | 0.6% | not run | 2,523 | not run | yes |
| `world`, seed 2 | 15 | not run | 4.2% | not run | 3,047 | not run | no |

*Before* is `75ff442`. With 30 peers it missed 31% of `world`'s writes; we did not run the final design at that size, nor anything with 60 peers. Seats are dealt anew in each run, and matter much.

The p99 of `home`'s reads was 5.6 s before, and 4.3 and 4.8 s after, though reading changed as well. That is far from its aim.

**The lab's writers are on fast lines, and there they do not keep to one copy.** The busiest cohorts' uplinks are full of readers' replies, so their members refuse to pass pieces on, and the writers make up for it.
They sent 3.1 and 3.3 copies on `home`, and 1.4 on `world`. That is the intended order: readers first, then the exchange, and the writer's uplink last.

**`world` passes only when its slow peers are lucky in their seats.** A line of 8 Mbit/s carries 0.93 MB/s. An average member takes in 0.7 MB/s of writes, and one in the busiest cohort from 0.9 MB/s with 15 peers to 1.6 with 60 (calculated).
Such a member must fall behind, and can catch up only when the load ends. It now does so without holding others up, and it [claims less capacity](../internal/peer/capacity.go), so that it inherits no seats from the dead.
But it gives up the seats that it has only at [the ledger's pace](capacity.md#what-a-line-can-serve), which is mostly slower than a run.

## One rule for lateness

Six fixes had left separate rules for blocks of at most f pieces: their own deadline, how many members to try next, and who must be among the first. Two more said when a writer makes up for busy members.
One deadline now serves all: twice the time that the drafts and the others' pieces took, and two seconds. A fast writer no longer needs the other two. The tests of those fixes pass as they were.
With it, `put` of 1 MiB through 20 Mbit/s takes 1,346 ms, or 1,487 if two members stall and 1,849 if two withhold.

## What it costs

On loopback with five cores, in two alternating runs, a write of 512 KB took 16.7 and 16.4 CPU-ms at `75ff442`, and takes 30.8 and 25.6 now. **That is far under the guard of 1.0 times etcd.**
The same bytes move, but in some 80 calls where there were 14, and every member copies them once more. A write of 4 KB is unchanged, at 3.7.
A writer with a fast line could send seven whole copies as before. We did not build that at first, thinking that only benchmarks and data centres would take it. [That was wrong](whole-copies.md).

A large write also takes three more round trips than it did, and a member holds its pieces in memory for five seconds. The median peer of `home` went from 50 MiB to 68.

## What failed

| we tried | what happened |
|---|---|
| Members fetch pieces by datagram, as readers do | Six sources at once overflowed a member's downlink, and its one window shrank until pieces took seconds. In a short run of `home`, 10% of writes were missed, against none by stream. That was with the datagram client of `75ff442`; the present one did no better on a cohort with three slow members. |
| The exchange waits its turn, however long | Pieces took 3 s at the 90th centile, and 11% of writes were missed. At the readers' own priority it also doubled their p99. A busy source now refuses at once. |
| The writer sends one more copy for each time its first copy took | A fast writer's first copy is timed by the members' lines and not by its own, so it held back for seconds. It now waits once. |
| A source that says "busy" is shunned like one that withholds | In a busy cohort nearly all were shunned, and two members were dealt the whole block. |
| Every write that needs a slow member queues at it | Its backlog reached ten seconds, so it worked for writers who had given up: 17% of `world`'s writes were missed. Writers now wait until its backlog is short, and a write that can do without it does. |
| A member limits how many pieces it fetches at once | It missed as many writes, 26 of 87 against 27. |

## Our wrong guesses

- **That members should decide for themselves whom to ask,** with the readers' fetcher. Only the writer knows who has which piece, and only it can supply one that nobody has. A member that obeys and reports is simpler, and keeps no table of peers.
- **That the client's limit should go by how long writes take.** One slow cohort then shrank it to a single write, and writes to healthy cohorts timed out in its queue. It now goes by their time on the writer's own line.
- **That a member's word could time the first copy.** A liar who claimed to have every piece made the writer think its line fast, and send five copies. Only acknowledgements of what was really sent count now.
