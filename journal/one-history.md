# Never signing an epoch twice

**What ships.** A steward that has just started waits for the answers of all the others, unless over a third of the council is voting. One that has forgotten its votes also needs a quorum of them. Only `--without ID` excuses one.
Only a key marked as unused can found a ledger, and the first block removes the mark. Every heartbeat carries the highest signed epoch that its peer has seen, and a steward whose ledger is short of it does not vote. After a cold start it first hears half of the peers.
Every verifier notices two epochs of one number. That pair is kept on disk, passed on, listed by `findings`, and makes `status` say `damaged`.

The figures under "Measured" are from `b1b6fac` or an earlier commit.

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

An epoch vouches only for the blocks up to its own. A steward that it has found out must also be [shown where the ledger ends](bugs/stewards-100.md), so it begins its wait again.

A peer saves its highest epoch, so that it survives a power cut. When no more than a third of the stewards are already voting, each first listens for every live peer for two heartbeats, and then [for half of them](#a-quorum-of-peers) for as long as it takes.
That is what a start of the whole council costs if a peer is down: 10 s with public timing (calculated). The epoch adds about 330 bytes to a heartbeat (calculated), and a steward that already has it checks no signature.

## Whose answers a steward waits for

Epochs show only some blocks. On the real programs, three stewards were backed up, an invitation was cancelled, and the three were started from the backups while the fourth was off. No epoch had come between, so they went on, the invitation admitted a collection, and nothing was reported.
By then the start had three separate waits, each with its own way out: one for a steward without a record of its votes, which [the peers could end](bugs/stewards-29.md); one for a steward [behind an epoch](bugs/stewards-100.md), with a note on disk; and a leave to vote without a lock when all started together.
All three ran beside consensus and refused its signatures. Now there is one wait, before consensus starts, and `mustWait` is its whole rule.

| option | verdict |
|---|---|
| Issue an epoch for every block, so that the peers witness all | It still fails while the peers are off or have not heard, and costs a round of signatures for each block. |
| A quorum of the others at every start | It is the only rule that also guards an unnoticed backup against a liar. But in a council of four, one dead steward and any restart would stop writes. |
| Let a timeout, or most of the peers, end the wait | A partition outlasts any timeout, and peers know only of epochs. That was [stewards-24](bugs/stewards-24.md). |
| Let a quorum found a ledger without the rest | Operators back up a folder as soon as it has its key, with the mark in it. Three such backups would found a second ledger. |
| **All the others, unless an honest one must be voting; and a quorum of them for the forgetful** | Chosen. An ordinary restart costs nothing more. A start of most stewards with one dead costs an operator's `--without`. |

`--without` proves nothing, which is why it had been turned down before. But it puts the choice between waiting and losing blocks with somebody who can telephone the missing steward's operator, and `status` shows that it was made.

A quorum of the others includes an honest steward from any quorum that the forgetful one was in, so it is shown at least the block before the last that it helped to decide. That steward need not hold its votes on the next block, so it now sits that one out in any case.
Our first plan stopped there, and three backups with one whole steward would then have sat out for ever. So when more have forgotten a stuck block than the council can bear, they vote on it again once all have answered. No rule could guard against a liar then, and before, starting them together did the same by hand.

When fewer have forgotten, and those who remember have different locks, they [follow those](bugs/stewards-844.md).

## A quorum of peers

The wait for peers ended after two heartbeats, so silence passed for proof that the ledger was current. Restored stewards that heard nobody [forgot a cancellation](bugs/stewards-472.md), or [began a second history](bugs/stewards-491.md).

Now two quorums meet. The witnesses are the peers that are live or seated. A cancellation or a carried motion is reported as done once two thirds of them have saved an epoch for it, which from level 7 its own block makes. For a change of council they save the change itself, since its first epoch waits for the newcomers. After a cold start, a steward votes once half of them have sent a heartbeat, or an honest steward is voting. The two sets share a sixth of the witnesses.

| option | verdict |
|---|---|
| Count only the live peers | If the peers stop before the stewards do, as in an orderly shutdown, none is live. The seated stay so through an outage. |
| Carry the epoch in every heartbeat's reply, and count all peers | It is exact at any size, but a decision would wait for two heartbeats, and each would cost every peer a check and a sync. Not built. |
| **Show the epoch to a sample of 64, as before, and require two thirds of it** | Chosen. It is exact up to 64 peers. Beyond that a half that is drawn at random misses all 43 holders once in 2^43 times. A partition is no such draw: a steward that reaches just half of the peers finds 43 of them in one sample of 245 (calculated), and samples again each heartbeat. To miss those, the restored stewards must then hear all of the other half, and none of this one. |
| Return from the wait as soon as a later epoch is known | A steward that only lags would catch up, and then vote with no quorum behind it. So it leaves the wait early only if nobody can show it more. |

A network with no peers has no witnesses, and cannot be told from a backup that was made before they joined. It waits for its operators, who give `--without-peers`. `up` gives that itself if its peers have kept their folders and none holds an epoch, or if [all for whom the stewards wait are gone](bugs/outside-7200.md).
The quorums meet only as far as the backup's witnesses are the present ones. Registrations and grants make epochs, but their commands wait only for the cohorts to take them up, and a `revoke` for a quorum in each. To lodge them too would let any owner keep the last decision unlodged, and so keep a cancellation from being confirmed.

We meant to delete `lodge.go` once the ledger made the epochs. Its reading of transactions went, and so did the wait inside `Submit`. The rest stays: a heartbeat shows what a peer has seen and not what it has saved, so somebody must ask unless heartbeats gain that field, and levels 4 to 6 still need the stamp.

## Two epochs of one number

A verifier remembers the last thousand or so epochs that it has checked. It does not refuse a proof from either history, since nothing tells which is true, and a refusal could cost an honest holder's copy.

## Measured

On four machines under load, in one run, the power was cut and all four stewards came back from backups at epoch 217. Each said that peers held epoch 258, and none voted. From their keys alone, each said that it had no ledger.

## A wrong guess, and what is left

We expected one steward with its folder to bring the other three back. It does only while it has the blocks that they need. In that run it had pruned them, and a checkpoint is taken only on the word of more stewards than can lie, so the three went on waiting.
[An operator must then copy its files](../docs/operating.md#running-a-steward), which amounts to deciding to trust it.

If all stewards come back from backups while every peer that knows better is down, and half of the peers know no better or `--without-peers` is given, they cannot tell. Without peers the ledger seats nobody, but a registration would reuse a number. The same holds in the first heartbeat after they all start from backups that still have the mark, and, whatever the peers do, for backups that are newer than the last epoch. So [an operator's decision is given an epoch](bugs/stewards-722.md).
The stewards stop when such a peer returns, if it has a higher epoch, and the clash is reported by whoever then sees both.

Stewards who have no current ledger never go on. The way back is then [a new network](recovery.md#losing-the-stewards), whose epochs cannot clash with the old ones because its id is in each.
