# repair-1090: A power cut could take a copy that a former member had just completed

Status: fixed.

**Found by.** The simulator, with seed 91570188, in an independent test. It was not shown on the real programs. `df229703` fails that seed too.

**How it showed.** "A power cut took peer3's copy", for two revisions. The peer had lost its seat, and then found both proofs damaged, so it set their bytes aside. Its release fetched the proofs from a member, which made the copies whole again, and the power failed before anything had synced them.

No saved write was lost. The bytes were still on the disk, set aside, and the peer had vouched for nothing since. It only had to fetch the proofs again, which it cannot do if their holders have gone meanwhile.

**Cause.** A bare proof completes a copy if the bytes are there already. A pull, an offer and an audit sync such a copy at once, but `adopt` left that to whatever synced next. The same was true of a fetched order to prune, of a proof that is fetched for its stamp, and of bytes that are taken from another revision with the same content. In that last case the member ended its finding of a loss first.

**Fix.** All four sync a copy that they complete. The simulator's check is unchanged.

**Cost.** One sync for each such copy, in background jobs. That includes each new order that a former member fetches. In an independent test, a peer that had missed 300 prunes took about 100 s to leave from a disk with syncs of 200 ms, where it had taken 42.

**Test.** `TestAnAdoptedProofThatCompletesACopyIsSyncedAtOnce`, `TestAFetchedOrderThatCompletesACopyIsSyncedAtOnce` and `TestACopyThatIsMendedFromItsTwinIsSyncedAtOnce` in `internal/protocol/peer/repair`. The proof that is fetched for its stamp goes through the same function as the first two, and has no test of its own.
