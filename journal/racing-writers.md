# Writers who race for one block

**What ships.** A member votes only above its earlier votes, except that votes which have not yet left it may be in any order. On a block whose proposals keep arriving out of turn, it holds its votes back for up to 200 ms, so that more of them can.
The rule is [`cohort/unsent.go`](../internal/protocol/peer/cohort/unsent.go), and the length of the hold is [`flow/contention.go`](../internal/flow/contention.go).

The figures are measured, on commits before `753a175`, in one run each unless more are listed.

## The problem

A proposal that is overtaken on its way is refused, and is sent again at a higher revision. The retries lengthen the queues, which reorders more proposals.
In a storm on 99 machines the busiest block got 450 writes a second, and 117,459 writes ended with "other writers kept getting ahead". At a tenth of that size, none did.

## Options

| option | why, or why not |
|---|---|
| Back off for longer. | Thousands of waiting writers still retry faster than the cohort can answer. |
| Let members vote below a pending proposal. | That would nearly end such failures. But a write could then land below a revision that a reader had seen before the write began. |
| Let members vote below a proven revision, as the ABD protocol does. | That changes what conditional writes and handovers rest on. |
| Queue proposals, and judge them in order. | We wrote this, and threw it away for the next, which needs no queue. |
| **Leave the order free among votes that have not left, and hold them back.** | A vote that has not left can be in no proof, so this changes no promise. |

Without the hold, the window is only as wide as one sync of the disk, which was not enough. The hold grows by a quarter with each refusal and shrinks by a hundredth with each vote, so other blocks never wait.
This is one block, with 560 writes and 2,000 reads a second from 99 machines.

| | write p50 | p99 | misses | read p99 | CPU an operation |
|---|---|---|---|---|---|
| votes in any order while the disk syncs | 6.6 ms | 2,228 ms | 7 | 11 ms | 6.0 ms |
| held as well | 45 ms | 156 ms | 0 | 6 ms | 3.4 ms |

In the next storm, 3 writes failed in that way. The price is that anyone who replays an old proposal can slow that block's writes by up to 200 ms, for as long as their [credit](load.md#credit) lasts.

## Rivals and silent members

With two members paused or a second late, racing writes of up to 1 MiB took 1.3 and 1.8 s. When one member had refused a proposal and two were silent, the writer allowed the silent the time for seven uploads, though a new attempt would have succeeded at once.
It no longer does. In three runs on a busy machine, write p99 was then 57, 102 and 500 ms with paused members, and 43 to 135 with slow ones. Read p99 was 15 to 19 ms, and 12 to 18.

The 500 ms was one burst, which we could not explain at first. We later saw such a burst as the cohort replaced its silent members: every change of term closes a cohort for a moment, and the waiting writers then meet as rivals.
