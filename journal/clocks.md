# Clocks that step

**What ships.** The ledger's timers go by a running time that stewards count on monotonic clocks. Wall clocks enter only as each steward's signed report, and decide only when a new charter expires and whether an invitation has; for invitations they count only forward.
An epoch's date follows them with care: never back, and over a long leap only after half a charter's life. Peers judge no proof for good by their own clocks, and transport certificates are valid at any time.

Since level 5 [no date decides whether a proof is anchored](anchoring.md). The care over dates remains for older charters, for the replay of older blocks, and because an epoch that is dated years ahead would make every later route look expired.

The figures here are from `b1b6fac` or an earlier commit.

## The problem

Setting all clocks back an hour stopped rotation in silence. Restarted peers got no term, and a third of writes were refused (measured).
CometBFT never votes for a time before the last block's, so block time crept by a millisecond a block until the wall clock caught up, and every timer went by block time.

A step forward was worse, by our reading of the code. Every charter expired at once, so each proof still waiting for its stamp lost its anchor for good. A step back after that would have stopped rotation for years.

## Timers

| option | verdict |
|---|---|
| Count each block's step, up to a limit | It handles a step forward. After one back, block time does not move at all. Not built. |
| Count blocks | A steward can have blocks made as fast as it likes. Not built. |
| Carry monotonic time in vote extensions | The proposer must copy them into the block, voters must check them, and checkpoints must keep them. Not built. |
| Vote the last block's time plus the time since one's last vote | The median of four such intervals leans high in every block, so a busy ledger would run fast (reasoned). |
| **Put a monotonic reading in the vote's own timestamp** | Chosen. CometBFT lets the signer set it, and already takes the median. |

The reading starts from the founders' wall clocks. After a restart it goes on from the last block. It is set forward only to a block's time, which has certainly passed, and set back if it leads the median by over a second.

## Dates

Offline verifiers compare a charter's expiry with their own clocks, so dates cannot ignore wall clocks.

| an epoch's date is | what goes wrong |
|---|---|
| the wall time | A step forward spoils the stamps that are due. A step back lets expired charters be stamped. |
| the running time | It falls behind with every outage, and a wrong clock at the founding is never put right. |
| **the wall time, but never back, and over a leap only after half a charter's life** | Chosen. Charters are renewed at the leap, so new proofs are anchored by either clock, and old ones get their stamps first. |

## The invitations' clock

Invitations went by the wall time, so [three clocks of four](bugs/stewards-483.md) that were set back revived the expired ones. Clocks that are set back and clocks that are put right give the ledger the same readings, so no rule gets both cases right.

| an invitation expires by | what goes wrong |
|---|---|
| the wall time, as below level 7 | A step back revives it, and nobody is told. |
| the date | It is held back after an outage, and runs at half speed after a step back, so invitations admit late. Tried, and taken out. |
| the latest wall time ever shown | It stands still while the clocks are behind, so invitations admit late. Not built. |
| **the running time, plus the furthest that the wall time has been ahead of it** | Chosen. After a false step ahead they expire early. The refusal says so, and names the motion that ends it. |

Wall clocks that run slower than the monotonic ones add up in the same way: a drift of 100 ppm makes invitations expire 53 minutes early after a year (calculated). The same motion clears that.

## What else went by the wall clock

| where | now |
|---|---|
| libp2p's certificates were valid from an hour before a node started, so a longer step back refused every new stream | They are valid from 1970 to 9999. |
| A peer stored its own clock's verdict on a proof, and never asked for a stamp again | Only an epoch can make it give up. Its clock can raise a finding, which a stamp resolves. |
| A steward with a fast clock granted no leases | It goes by the ledger's date. |
| The grace before a copy is released | It counts the time for which the peer has run. |
| CometBFT's rate limiter | It is switched off. |
| CometBFT's sleep between blocks, if the step falls just then | A steward that is stuck after a step back restarts consensus. This is from the source; no run has hit it. |
| A writer's seq | Unchanged. A clock that is behind costs a write one more round trip. |

## Measured

Four machines had a steward and three peers each, with local timing. A fifth ran three loops of `put` and `get --strict`. Clocks were set with `date -s`, and three peers were killed and restarted after each step but the last two. This is one run.

| step | pairs of calls | failed | slowest pair |
|---|---|---|---|
| all back an hour | 97 | 0 | 2.7 s |
| all forward five years | 119 | 0 | 1.8 s |
| right again | 139 | 0 | 0.4 s |
| all back five years | 139 | 0 | 1.0 s |
| right again | 156 | 0 | 1.8 s |
| two forward five years and one back, with three peers restarted; then right, with all stewards restarted | 496 | 0 | 3.3 s |
| a power cut at all four, and back five years | 164 | 0 | 4.1 s |

Two reads were marked unanchored, just after the step forward. `status` said `ok` after every step, and there was no finding. [`clocks.toml`](../docs/scenarios/clocks.toml) does the like on one machine.

## Wrong guesses

We first dated the ledger's reports by the wall time. The lab then saw a liar evicted an hour before it had lied. They now carry the epoch's date.

Shifting the clock inside the programs alone made nodes stop answering datagrams. They compare their clock with the kernel's time of arrival, and real steps, which move both, did not show it.

## What is left

- A reader whose own clock is ahead by more than a charter has left calls unstamped proofs from level 4 unanchored, and searches for a route at every call.
- The ledger follows a long leap only if [most peers show it too](bugs/stewards-32.md). If they do, the charters issued meanwhile expire as far ahead, and a client may go by their routes for that long. It no longer lets their members [backdate a proof](bugs/stewards-21.md).
- After a real outage of over an eighth of a charter's life, stamps are dated early by its length, for half a charter's life. [The retention allows for that](leaps.md).
- Below level 7, one lying steward can [hand in an invitation](bugs/stewards-1200.md) that expired in an outage, before the ledger has learned the time.
