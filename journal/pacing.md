# Pacing repair, and budgeting proof checks

## The problem

A mass repair must not push read p99 up, and must still end. A peer cannot see
most of what it competes with: the volunteer's other programs, or in the lab a
hundred other peers on the same cores.

## The choice

| option | why not, or why |
|---|---|
| A fixed number of copies a second | right for one machine and one block size |
| Wait until no live request is running | a steady trickle of reads stops repair for ever; blind to other processes |
| Back off when timers fire late | not built: it reacts only once the machine is saturated, which is when p99 is already lost |
| **A share of wall-clock time** | work that took *d* is followed by a rest; a busy processor or disk lengthens *d*, so repair slows by itself |

The share is a half when the peer is idle, falls as live requests come, and is
never under a twentieth. Sending and receiving each have one. A bandwidth limit
works the same way: repair gets what live traffic leaves of it, and at least a tenth.
These constants were chosen by arithmetic, and have not been tuned.

Jobs know none of this. They run over a link that holds requests and answers back
while the share is spent. A sender cannot wait like that, since its handlers would
pile up, so it says "busy", and lets in whoever has kept asking for as long as the
debt is. That gives turns without a queue.

Handover's pull and stamping are not paced. Writes wait for the first, and the
second has a deadline.

## Measured

All on a 32-core machine that other work kept at a load average of 30 to 300.
Differences under a factor of two mean little.

`go test ./internal/protocol/repair -run - -bench During -benchtime 1x -cpu 2`: five members
fetch 10,000 blocks of 4 KB each, in one process with 2,000 reads a second. Three runs.

| | read p99, median and worst | repair takes |
|---|---|---|
| calm | 4.6, 4.9 ms | |
| unpaced | 71, 72 ms | 1.9 s |
| resting between requests | 19, 22 ms | 7.9 s |

Up to six answers then arrived together and were worked through at a stretch, so
the link now rests between answers too. In three alternating runs p99 was 101, 23
and 15 ms before, and 21, 17 and 18 ms after. That does not show a better median;
it was kept because it bounds the stretch.

The first form of this benchmark used stores in memory, and had paced repair no
better than unpaced (p99 of 23 to 231 ms). With real disks that went away. The cause was not found.

## A wrong guess: that all waiting is contention

`lanternlab run storm --cores 6`: 35 peer processes, four killed, with liars. One run each.

| most charged for one step | copies | redundancy back | read p99: calm | from the fault | damaged | worst 10 s | writes missed |
|---|---|---|---|---|---|---|---|
| 500 ms | 69,481 | 147 s | 18 ms | 49 ms | 78 ms | 135 ms | 0 of 42,520 |
| 40 ms | 67,097 | 33 s | 49 ms | 94 ms | 102 ms | 133 ms | 74 of 15,530 |

The first run needed over two minutes for some 2,200 copies a peer. At a share of a
twentieth, one step that waits half a second, for a sync or for a core, buys ten
seconds of rest: the "guaranteed" minimum shrank without limit as the machine got
worse. No step needs 40 ms of work, so no more is charged now, and a step is never
followed by more than 0.8 s of rest. The machine's load differed between the two runs, as
the calm column shows, so they do not say what the change cost reads or writes.

In neither run is the worst window within twice the calm p99 plus 10 ms. In both
it starts at the kill and spans the first handovers, before most bytes move.

## Proof checks

Budgeting by the collection that a request names lets anyone drain an honest
collection's budget with forgeries. Charging only for checks that pass is no
better: its old proofs can be replayed. So a check is paid for afterwards, by what it
turned out to be.

| outcome | who pays |
|---|---|
| brought something new | the collection, which is held to its rate only when many requests are under way |
| brought nothing | the sender; and the strangers' pool, if it has never been useful |
| failed | the same, and the sender is shut out for 4 s or more |

The weakness: a writer's very first request is a stranger's, and cannot be told
from a flood's until it is checked. While a flood keeps the pool empty, which
takes 500 wasted checks a second, that request competes with it for a turn.
The [review](review.md) showed that it all but always loses, and gave newcomers a pool of their own.
