# store-130: After one peer had rebuilt its index, `move` was refused over a pruned revision

Status: fixed. It is what [store-121](store-121.md) had left. [store-131](store-131.md) has since replaced this fix and its test.

**Found by.** A trial of the operator's tools, on the real programs.

**How it showed.** `b1b6fac` had left a prune half done, and had compacted its stores. At the upgrade one peer of seven rebuilt its index, which was damaged, or deleted, or on a disk with no free inodes. `move` then exited with 4 whatever it was given, over a revision that the owner had asked to drop.

**Cause.** Only the index of such a store knows how far it has pruned. The rebuild found a proof in a file that had stayed, whose bytes had been in one that was deleted. No order showed that it was pruned, and `move` never asked the six members who knew.

**Fix.** If more than f members have listed all that they have without some revision, `move` asks them about it, and asks those who have listed it. It leaves the revision out only if more than f members say that they have pruned it, all who listed it say that they lack its bytes, and nobody says that it has them. One of those members is honest, and has pruned only by a proven order of the owner's.
A block's newest revision is never left out, nor is an order to prune, or a revision whose bytes somebody says it has. If a holder does not answer, the revision stays, and is reported as before.

**Cost.** One more round of questions, only where lists differ that much. A silent or slow member can make each question last 3 to 12 s. No message or format changes.
Pruned revisions that the rebuild has brought back whole are still moved; the `prune` had ended with an unknown outcome, and can be run again in the new network.

**Test.** `TestABareProofIsLeftOutOnlyIfAnHonestMemberHasPrunedIt` in `internal/protocol/client/survey`.
