# Bridges: staying anchored after every steward has gone

**What ships.** Stewards keep the hash of every epoch in an [epoch log](../internal/steward/epochlog/epochlog.go) beside the ledger, in volumes of 1,024, and the ledger has each volume's root. After a change of stewards, each holder fetches a *bridge* for every epoch that its proofs rest on.
A bridge is a path from that epoch to the history that the old council signed as it left.

The figures here are from `b1b6fac` or an earlier commit.

## The problem

An old epoch anchors a proof only while enough of its signers serve, or with a bridge: a path to the history that its council left in the succession. The ledger kept such paths
only for epochs that a current charter or collection rests on, and no holder ever asked for one. So replacing the founders would have turned every old proof unanchored, for good.

## Options

| option | why, or why not |
|---|---|
| Stamp old proofs again. | A later stamp shows only that the proof existed by then. It would need a chain of stamps, one more for each council, and a rewrite of every proof. |
| Keep every epoch's hash in the ledger. | At an epoch a second that is 1 GB a year in each snapshot (calculated). |
| Holders fetch paths while an epoch is young. | It fails the holder who was offline, and that is the one we care about. |
| **Keep the hashes beside the ledger, in volumes of 1,024, and their roots in it.** | That is 1 MB a year in the snapshot. A volume proves itself, so a new steward can take it from anyone. |

A holder asks for 512 bridges at a time, once in each round of stamping, checks them against the succession, and keeps one note for each epoch. The store puts it into proofs as it reads them, so none is rewritten.

## Two things that we had not expected

- A client's cached route holds a charter, which goes into each new proof. Without its bridge, a write made today would be unanchored. Routes are now fetched again after a change of stewards.
- In the test, changes came two seconds apart, and the second took effect before the first newcomer had caught up. With a founder switched off, the ledger stood still for three seconds until it had. `nominate` now counts only stewards who have caught up.

## A test that was wrong

Its first form switched off the last founder, wiped a second steward and stopped a third, all within a moment of the last change. It passed once and then failed every time, with four of the five new stewards running.
Our reading: CometBFT takes a new council two blocks late, so the old one still had a block to decide, and two of its five were gone for good. No consensus survives that. The test now has the same faults, but waits for a steward
to catch up before the next one fails, and the operator's guide says to do likewise.

## When no bridge can be checked

`verify` had to say yes or no where the file and the genesis are of different councils. It called a sound proof with no bridge unanchored ([protocol-479](bugs/protocol-479.md)), passed an altered bridge ([protocol-490](bugs/protocol-490.md)), and called a proof by newer stewards invalid. All three are now `unchecked`.

| option | why, or why not |
|---|---|
| A fifth `proof.Verdict` | Peers, readers and the specification's vectors order verdicts, and must go on treating such a proof as they do. |
| **A flag beside the verdict,** which programs that check files print in its place | Chosen. It is set only if bridges could make the proof sound, so a late stamp stays `unanchored`. |
| Exit with 9 for an unknown council too | `--allow-unconfirmed` would then pass a file of which no signature was checked. It exits with 4. |
| Call every unknown council unchecked | One flipped bit in that field would no longer give 7. So `verify` first tries the signatures under each council that it knows. |
| `--refresh` reads the revision again | The block may be pruned, or its cohort gone. A bridge needs only one steward. |
| `--refresh` rewrites the file | Not built. It would change evidence in place, and `get --proof` or `receipt` gives a bridged copy while the revision is kept. |

Stewards now give anybody the bridges of up to two epochs, which costs about as much as the volume that anybody could already ask for. A true bridge proves itself. That an epoch has none takes the word of more stewards than can lie, and the verdict is then `unanchored`.

## What is left

A peer with a year of ten-minute stamps needs about 17 hours to bridge them all (calculated).
