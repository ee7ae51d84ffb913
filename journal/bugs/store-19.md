# store-19: An owner could publish any number of proofs that it had kept back, though its quota was spent

Status: fixed.

**How it showed.** In a test: a new member took 40 MiB of revisions from an earlier term, for a collection with a quota of 4 MiB. This is how an owner could use the proofs of [store-15](store-15.md) with no help from any peer.

**Cause.** Members took every valid proof, from anybody.

**Fix.** A proof of an earlier term that is news to a member, and comes from a writer or a stranger, is held to the quota. It may pass that by 16 MiB in each term. Nothing that was saved is turned away, since a handover brings that. There is no such limit while the cohort has a gap, or the store knows of a loss in that block, or for a peer that may have held the revision.

**Cost.** Beyond that overdraft, a collection that has no room does not get back written-off revisions from a holder that no member knows. The holder keeps them, and they are taken once there is room, or in a later term.

**Test.** `TestProofsThatWereKeptBackCannotTakeACollectionFarPastItsQuota` in `internal/protocol/cohort`.
