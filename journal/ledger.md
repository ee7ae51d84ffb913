# Running the ledger on CometBFT

**What ships.** Stewards run CometBFT in their own process. Each sends its transactions as one signed bundle at a time, within an allowance of bytes. A block's transactions are applied in the next block.
Checkpoints bound the disk, and a steward comes back from an old, empty or damaged one by asking the others.

What the ledger decides is in [seating.md](seating.md). [Clocks](clocks.md), [never signing an epoch twice](one-history.md), [partitions](partitions.md) and [what the ledger forgets](forgetting.md) have entries of their own.

Figures are measured, with all four stewards in one process over loopback, on a 32-core machine
that was busy with other work throughout (load averages from 12 to over 300). They come from
`go test ./internal/steward -run xxx -bench NAME`.

The figures here are from `b1b6fac` or an earlier commit.

## The problem

Stewards need one order for their transactions and one time for each epoch, with one of four dead
or lying. They are idle most of the time, and must come back from any disk. The design chose
CometBFT so as to write no consensus, and no other library was tried. Reading its source showed
what it leaves to us: time, catching up, old and damaged disks, fair shares and pruning.

## Time

A CometBFT block's time is the median of the votes on the block *before*. With no empty blocks
that can be hours old, and a stamp must never be dated before its proof existed.

| option | verdict |
|---|---|
| Use the block's time | Backdates by however long the ledger was idle. Planted on purpose: after half a second of idleness a stamp was dated 479 ms before it was asked for, and the test failed. |
| Empty blocks | Bounds the error but does not remove it, and an idle ledger writes for ever. Not built. |
| The proposer states the time, and others refuse a stale one | A validator that is locked on a block votes for it without asking the application. With one steward dead, one locked on a block that has aged and two refusing it, nothing is ever decided. From the source; not built. |
| **Apply a block's transactions in the next block** | That block's time is the median of the votes on those very transactions. CometBFT makes it anyway, to record the application's hash. |

So a change takes two blocks, and the hash moves only in blocks that carry transactions, or blocks
would never stop. Each steward has a voting power of 10: with 1, the weighted median of three
votes rounds down to the earliest, which can be the liar's.

## Catching up

A steward must lease nothing from an old state. Asking the others their height trusts a liar.
Instead it sends an empty bundle with a random nonce, and is caught up when that comes back in a
block. The same bundle is how a deadline gets its block. With this taken out, the test failed:
a restored steward answered from epoch 9 of 11.

The cost: a steward that restarts while the ledger has no quorum leases nothing.

## Old and empty disks

CometBFT avoids signing twice through a file, which is just what an old disk gets wrong, and a
steward cannot tell a restored backup from a crash. Never voting on the block in progress after a
start would be safe, but after a power cut nobody could vote at all.

So before it joins, a steward asks the others for its *own* latest vote and for the newest commit.
Both are signed, so a liar cannot invent them. If either is beyond its file, it sits out up to
that block, unless the block is stuck without it and [it is safe to vote again](bugs/stewards-7.md). What is left: a vote that only a dead or lying steward saw can be contradicted, and the
forgetful steward is then the one fault that four tolerate.

## Damaged disks

A steward with one flipped bit in LevelDB's files used to panic, because CometBFT panics on any read that fails, in whichever goroutine made it.
LevelDB also takes a damaged record in its journal for a torn write, and drops it in silence. Its strict mode would notice, but would call every power cut damage, at all stewards at once.

So a steward reads all of its data when it starts, and checks that every block and validator set above its checkpoint is there. If not, it moves the data aside, starts from its checkpoint, and sits out the last block that it voted on.
The data is kept because the diagnosis could be wrong everywhere at once. The record of its last vote is checked against the signature in it. A halt of consensus is followed by one restart, which runs those checks.

We flipped 60 bits at random in one steward's files, restarting it after each. It caught up every time, and voted at the end (measured, one run of `go test ./internal/steward -run Flipped -flips 60`).

## Fair shares

One steward could keep the mempool full of validly signed, useless bundles. Three registrations in five then timed out, and an honest steward's folder grew by 370 MB in a minute (measured).

| option | verdict |
|---|---|
| Refuse what the ledger would refuse | A steward can make any number of transactions that the ledger accepts. Not built. |
| Limit each connection | Honest stewards pass the junk on, and a proposer needs no mempool. Not built. |
| **Signed bundles, each naming the block of its author's last, within a token bucket that is part of the agreed state** | Chosen. One rule serves the mempool, the proposer and the voters. |

Naming the last block stops replays, which would spend an honest steward's allowance, and limits each author to one bundle in a block. The mempool also takes a bundle that follows one of the next two blocks, since its author may have applied that block first.
A steward may add a checkpoint's worth of log in a minute, and a quarter of that at once: 70 KB a second in a small network, and 680 KB at 40,000 peers (calculated).
An allowance made a new way in: a liar could hand its junk to an honest steward, and spend that one's. So each steward queues what it is handed fairly by sender, and turns away whoever has most waiting.
One seated peer was enough for that, since a steward judges a transaction by the last block and so takes any number that say the same. With local timing it made all of 8 registrations fail.
With the fair queue none of 40 failed, and each took 225 ms (both measured, one run each of `go test ./internal/steward -run '^$' -bench RegisterWhile`).
The mempool no longer checks the transactions inside a bundle, since junk costs only its author's allowance. That removed the cache of checked bundles, and the engine's type parameter.

In four minutes of flooding, one steward made 34 GB of signed junk and got 13 MB of it into blocks. Another's 1,473 transactions took 149 ms at the median and 689 ms at worst, and its folder ended at 31 MB
(measured, one run of `go test ./internal/steward/comet -run Crowd -flood 240s`, with real consensus and a machine that only counts bytes).
Our first flooder got in only 1 MB, because its bundles for later blocks had locked out its own. The test now sends those last.

A steward could also crowd the others out of their consensus ports, which had 40 places each. Its address was let in without limit, so it could hold them all with idle connections;
a steward that restarted had then not rejoined after a minute (measured). It could also have kept one connection under each of any number of keys (by reading the code).
Each steward now has one key for its connections and a token bucket for its calls, and the port has a place for all that those allow.
A steward whose calls come from another address than the one it listens at still competes with strangers. It gets through by being called.

## One key, several uses

The genesis names one key for each steward, and old proofs depend on that. A derived key would have to be announced for each use, and one announced for the beacon could be chosen to suit the seed. So we looked at what each use signs.

| use | what keeps it apart |
|---|---|
| epochs, transactions, successions, bundles | Each is a 32-byte digest under its own label. |
| CometBFT's votes | They are longer than a digest, and begin with their length. |
| libp2p and TLS handshakes | They are longer too, and begin with fixed text. |
| the beacon | RFC 9381 hashes the same secret with 32 bytes for its nonce as Ed25519 does for a digest. A label is now hashed into the beacon's. |
| CometBFT's handshake | It signs 32 bare bytes, so it now has a derived key. |

## Pruning

CometBFT's state sync needs its RPC port and a trusted hash from an operator. We write checkpoints
instead, at the same blocks and in the same bytes everywhere: one for each 4 MiB of log, or for 1 KiB a peer if that is more. A steward
that is behind fetches one that more than a third of the council name. Two are kept, with the blocks
since the older. With 1 MiB between checkpoints, 806 blocks left 103 on disk, in 264 KB.

A change costs about 20 KB of disk, most of it CometBFT's write-ahead log. So a steward's disk is bounded by
three files of that log, two checkpoints, the blocks of two intervals, and what LevelDB has yet to compact.

### What fills the disk

At 40,000 peers, with ten evicted a second, a steward's folder grew by 766 KB a second. We gave four stewards on one machine 300 transactions a second for 90 s, and looked (measured, one run).

| | MB |
|---|---|
| the transactions themselves | 8.1 |
| CometBFT's log of messages | 22.2 |
| its blocks; its state | 9.9; 2.1 |
| signed epochs, and the epoch log | 0.5 |

The log has every vote and every part of a block, once for each steward that passed it on. Ten evictions are some 840 reports of readiness, or 100 KB, and four times that is the right order (calculated).
CometBFT has no setting for a lower cap, though it reads back only what follows the last block decided.
Each block removes all but the newest two full files. When that was done once in 8 MiB, after 48 MB of transactions the log held 31 MB, having had six files removed, and all four stewards restarted from that (measured). The bytes are still written; they are no longer kept.

## Signatures on epochs

Vote extensions come before the block is applied, when the epoch is not yet known. Transactions
would take two more blocks. So stewards sign when they apply and exchange signatures directly:
whoever is later asks, and the reply carries the earlier one's. No signature has to be held for an
epoch that is not yet known, and a steward that was away uses the same request.

## Latency against idle CPU

CometBFT's gossip polls. Medians of three, with the worst in brackets (`Start/local`, `Epoch`):

| poll | idle, % of a core for each steward | submit to signed epoch, ms | with one dead, ms | of which signing, ms | start to first answer, s |
|---|---|---|---|---|---|
| 5 ms | 2.0 (2.2) | 66 (95) | 252 (266) | 1.0 (1.4) | 1.2 |
| **20 ms** | 0.9 (1.0) | 142 (165) | 329 (348) | 0.6 (0.6) | 1.3 |
| **100 ms** | 0.5 (0.9) | 384 (544) | 1,062 (1,082) | 7 (12) | 1.8 |

Local timing polls at 20 ms and public timing at 100 ms. We dial the other stewards ourselves:
CometBFT waits up to 3 s before its first dial, and later backs off for hours.

## A wrong guess: slow disks

The first timeouts began at 250 ms and grew by 250 ms a round, tuned for a dead proposer. Then one
start of a local network in about 25 stood still for 27 s, with nothing logged. A hundred more starts
did not repeat it, so its cause is not proven. But delaying every `fsync` with `strace` showed a way
to get there, since every block begins again at the shortest timeout (one run each):

| delay | rounds grow by 250 ms | rounds grow by 2 s |
|---|---|---|
| 200 ms | 9.4 s a change | 9.4 s |
| 500 ms | not caught up after 60 s | 16 s |

We took the second, and a steward now warns when no block is being agreed. It is still slow, because
CometBFT syncs many times for each block, so stewards want good disks. Leases need no blocks.

## A version for the rules

Two builds that seat differently would find out only at the first block on which they disagree, perhaps months after an upgrade. Then the minority halts, or with two against two the ledger does.

| where to put a version | why not |
|---|---|
| in what stewards say when they meet | All four could be upgraded together, and would replay their old blocks by the new rules. |
| in CometBFT's chain id | It has the same flaw, and the refusal looks like a network fault. |
| in the genesis's own `version` | Every reader and peer would have to upgrade for a change that is nothing to them. |
| **in a field of the genesis that only stewards look at** | Chosen. It is in the network's id, so they cannot differ on it, and the refusal comes before anything is opened. |

A test pins the hash that one random history ends at, so that a change of rules is unlikely to pass unnoticed.
A later program must keep the old rules to serve an old network, or bring a transaction that switches at an agreed block. From version 4 on it does both, and the versions are [levels](levels.md). It refuses the networks of version 3, whose owners must move their collections.

## Full size

The table is from before each steward had an allowance. With it, in one run on four cores, enrolling took 19 s, the restart of every peer 37 s, and a steward's disk 162 MiB.
`FullSize`: 40,000 peers call the handlers directly, so no handshake or encryption is counted.
Four stewards and the peers' signing share 16 cores. Two runs, the second on a far busier machine:

| | first | second |
|---|---|---|
| 40,000 enrolments, to 65,536 cohorts | 17 s | 31 s |
| every peer restarts: 40,000 enrolments, 65,536 handovers, 459,000 ready reports | 30 s | 32 s |
| CPU for both, everything included | 259 s | 260 s |
| CPU for a heartbeat | 12 µs | 20 µs |
| live heap for each steward | 247 MiB | 236 MiB |
| peak memory, all four together | not taken | 3.6 GiB |
| disk for each steward | 209 MiB | 235 MiB |
| a wiped steward answers again | 9 s | 14 s |

Bundles are what make this possible: CometBFT sees one transaction for up to 4,096 of ours, and each
steward checks each signature once, on all its cores.

## Audits

A steward convicts only a peer that contradicts itself. That has [an entry of its own](eviction.md).

## CometBFT's private parts

The steward calls two private functions of CometBFT, reaches two private fields, and acts on three texts in its log and one in an error. A change to the arguments or the texts would compile, and silently end a defence.
A test pins the version, and looks for each of these in CometBFT's source. A fork of our own would make them public, but we would have to carry it. Version 1.0.1 lacks 10 of the packages that we import, and changes two of the texts.

CometBFT writes the record of a steward's last vote synchronously, and renames it without syncing the folder. In copies of a running disk it was stale or garbage on ext4 without a journal, and right on ordinary ext4 and btrfs.
The steward now syncs the folder before it hands a signature back. That is one more sync for each vote, whose cost was not measured.

## Known weaknesses

- A lying proposer can leave transactions out, and a lying steward can have empty blocks made without pause, or send
  junk that has to be read before it is dropped. That costs time and CPU only.
- A council changes only in steps that keep a running quorum of the old and of the new. `nominate` checks that, since the ledger cannot know who is running.
