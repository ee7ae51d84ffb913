# A failed replay is not a bad disk

**What ships.** A steward whose blocks are whole, and have another outcome than the one on record, exits and says why. It signs nothing that it has made of them. At each start, data that was set aside is taken back if it is whole and has more blocks.

## The problem

Damage strikes one steward, so it set its data aside for the others to supply. A program with other rules strikes all of them, and they all did the same ([stewards-6402](bugs/stewards-6402.md)).

## What is damage

Every checksum is tested, and every block is looked for, before the replay. So what is left to tell apart is the replay's panics.

| the panic | verdict |
|---|---|
| The outcome differs from one that a quorum has signed | Other rules. It stops. |
| The ledger's own code fails | The program's fault. It stops. |
| The outcome differs only from what this steward last worked out | Either program may be the wrong one. It stops, unless stewards who vote have shown later blocks. Then the data is set aside, or one run of a wrong program would need an operator. |
| Any other | CometBFT's data makes no sense, which is damage. |

After a cold start it goes on answering for a few seconds before it exits. The others replay only once all have answered, and would otherwise wait without ever learning the cause.

## Getting the data back

| option | verdict |
|---|---|
| Take it back when no steward has more | It needs everybody's answer, and misses a steward that has since fetched some blocks under the wrong rules. Not built. |
| **Take back the longest whole copy, at each start** | Chosen. It is a return from a backup, which stewards bear anyway. It happens once in a run, so data that fails its replay is not tried for ever. |
| Write something that `7df0df12` refuses | `73da3cd6` must still open the folder, and the data comes back anyway. Not built. |

## What is left

The hash that is compared covers transactions and epochs, and not the whole state. So a difference in the rules shows only once it changes one of those. [The recordings](levels.md#how-it-is-tested) compare whole snapshots.
