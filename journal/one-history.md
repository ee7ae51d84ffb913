# Never signing an epoch twice

**What ships.** Only a key marked as unused can found a ledger, and the first block removes the mark. Every heartbeat carries the highest signed epoch that its peer has seen, and a steward whose ledger is short of it does not vote.
Every verifier notices two epochs of one number. That pair is kept on disk, passed on, listed by `findings`, and makes `status` say `damaged`.

The figures here are from `b1b6fac` or an earlier commit.

## The problem

Stewards who all restarted from their keys alone began a new ledger at epoch 0, under the same network id. They signed old epoch numbers again, and nobody noticed (measured).
One forgetful steward was already safe, because [the others show it what it has missed](ledger.md#old-and-empty-disks). A forgetful quorum has nobody to show it but the peers.

## Telling founding from forgetting

| option | verdict |
|---|---|
| A flag for the first start | It ends up in a service file, and stays there. It remains only for keys that were made elsewhere. |
| A time limit after the genesis | It goes by wall clocks, and does not cover a loss on the first day. |
| A mark inside the key file | Operators back up a key as soon as it is made, with the mark in it. |
| **A file beside the key, which the first block removes** | Chosen. The founding commands are unchanged. It [names its key](bugs/archive-61.md), and counts for no other. |

## Backups

A backup has a ledger, and looks just like a crash.

| option | verdict |
|---|---|
| Compare inode numbers or change times | It misses snapshots of a machine, and refuses an honest move to a new disk. |
| Skip a random count of epoch numbers at each start | The history tree needs every number, and the history would still have forked. |
| Go on agreeing on blocks, and withhold only the signatures on epochs | The blocks would part from the true ones, so a steward that still has those could not bring the rest back. |
| **Do not vote while a higher signed epoch is known** | Chosen. |

Refusing costs a healthy network nothing: if an epoch exists that a steward has yet to make, the block that it is asked about was decided long ago. The evidence carries a quorum's signatures, so no peer can stop a steward by lying.
A quorum of *retired* stewards could. A steward that has just started hears witnesses before it has learned who has retired, and so took an invented epoch with a huge number, saved it, and would never have voted again.
A verifier now judges what it has witnessed again whenever it learns of a change of stewards, which a steward does before it votes.

An epoch vouches only for the blocks up to its own. A steward that it has found out must also be [shown where the ledger ends](bugs/stewards-100.md).

A peer saves its highest epoch, so that it survives a power cut. When no more than a third of the stewards are already voting, each first listens for every live peer, for two heartbeats at most.
That is what a start of the whole council costs if a peer is down: 10 s with public timing (calculated). The epoch adds about 330 bytes to a heartbeat (calculated), and a steward that already has it checks no signature.

## Two epochs of one number

A verifier remembers the last thousand or so epochs that it has checked. It does not refuse a proof from either history, since nothing tells which is true, and a refusal could cost an honest holder's copy.

## Measured

On four machines under load, in one run, the power was cut and all four stewards came back from backups at epoch 217. Each said that peers held epoch 258, and none voted. From their keys alone, each said that it had no ledger.

## A wrong guess, and what is left

We expected one steward with its folder to bring the other three back. It does only while it has the blocks that they need. In that run it had pruned them, and a checkpoint is taken only on the word of more stewards than can lie, so the three went on waiting.
[An operator must then copy its files](../docs/operating.md#running-a-steward), which amounts to deciding to trust it.

If all stewards come back from backups while every peer that knows better is down, they cannot tell. Without peers the ledger seats nobody, but a registration would reuse a number. The same holds in the first heartbeat after a start from a backup that still has the mark.
The stewards stop when such a peer returns, if it has a higher epoch, and the clash is reported by whoever then sees both.

Stewards who have no current ledger never go on. The way back is then [a new network](recovery.md#losing-the-stewards), whose epochs cannot clash with the old ones because its id is in each.
