# store-19: An owner can publish any number of proofs that it has kept back, though its quota is spent

Status: open. A fix was tried and undone, since it could lose a saved revision.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test: a new member took 40 MiB of revisions from an earlier term, for a collection with a quota of 4 MiB. This is how an owner could use the proofs of [store-15](store-15.md) with no help from any peer.

**Cause.** Members take every valid proof, from anybody.

**Fix.** None yet. We held such a proof to the quota, with 16 MiB to spare in each term, unless a signer or a known peer brought it. But a member cannot tell an owner from a lone holder that it has never met, and so turned away last copies ([repair-50](repair-50.md)). To limit only what is published would stop nobody, since an owner can offer the same proofs as a holder does. A holder could show a charter that once seated it, but holders do not keep those, and an owner who runs a peer has one.

**Cost.** None.

**Test.** `TestProofsThatWereKeptBackCannotTakeACollectionFarPastItsQuota` in `internal/protocol/peer/cohort`, two of whose cases are marked as expected to fail.

**Meanwhile.** Only an owner with a changed program can do this, and nothing is lost by it; if a collection is far over its quota, ask its owner to prune.
