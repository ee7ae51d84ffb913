# What an idle peer costs

**What ships.** Each of a peer's chores has a plain timer of its own. Scrub reads eight pages in a row and then rests, small changes to the store's index wait before they are saved, and a calm process collects its garbage early.
A package named `pulse` once made the chores fall due together, and we deleted it; its last commit is `ac38866`.

The figures are measured, on seven real peers, at commits up to `753a175`. They have not been taken again since that deletion.

## The problem

A volunteer's peer is idle for most of its life. With 52,500 blocks, it was to use under 0.3% of a core and 40 MiB.

With the timers of a public network it did so at the first measurement: the worst of seven peers used 0.14% and 30 MiB. With the local timers of `up` it used 0.43% and 36 MiB.
Those then beat twenty times as often, and scrub and audit thirty times as often. The public heartbeat has [since gone from 20 s to 5](recovery.md). All of the work below was on that second figure.

## What we tried

Each row has its own pair of runs, on a busy machine, so the rows do not add up.

| change | before | after | kept |
|---|---|---|---|
| Scrub's note of its place no longer makes the store save its index. | Saving was over a third of the peer's time. | | yes |
| Seven chores fall due together (`pulse`). | 75 context switches a second; 0.53% with 64,000 blocks | 45 a second; 0.37% with 43,000 | no |
| A calm process collects after 4 MiB of garbage. | 47 MiB | 35 MiB | yes |
| Scrub checks the rows that it has just listed, and does not look each up again. | 0.31 to 0.35% | 0.20 to 0.27% | yes |
| Five smaller causes, found by listing each context switch | 0.21 to 0.29% | 0.16 to 0.24% | all but one |

Three of those five were plain bugs. The timer for repeating a datagram went off after the reply had come, which was 5 of 21 switches a second. The file of routes was synced about every ten seconds, because routes that differed only in
which stewards had signed them looked new. The search for stray proposals took up to 6% when there were none. The fourth change made scrub work in bursts, and the fifth was [dozing](read-cost.md#dozing-and-why-it-went), which is gone.

What was left was waking up (24%), audits (23%), heartbeats (19%) and scrubbing (18%).

## Why `pulse` went

It tied every chore, in several packages, to one shared schedule. In return it improved a figure for timers that only a demonstration uses, and a public peer had met the aim without it. `04a95f2` removed it.

## Our wrong guesses

- **That the figure was ours to tune.** The same old peers used 0.34 to 0.56% with tests running beside them. The neighbours on the machine mattered more than our last gain.
- **That PSS is what a volunteer sees.** It shared the program's pages among 22 processes here. A peer alone on its machine would show 78 MiB, of which 48 are clean pages of the program that the system can take back.
