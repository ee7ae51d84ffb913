# stewards-102: A restored steward forgot at a restart where it had been shown the ledger to end

Status: fixed.

**Found by.** A trial of the fix of [stewards-100](stewards-100.md), on the real programs.

**How it showed.** Three stewards of four were restored, from their keys or from backups, and were shown the last block by the fourth. All four were killed before the three had fetched it, and the three started first. They decided other blocks, and accepted an invitation whose cancellation had been confirmed. When the fourth started, they exited.

**Cause.** The block that a steward had been shown, and its abstention up to that block, were kept in memory only. The note of stewards-100 is written only when an epoch finds a steward out after a cold start, and these had joined a running steward or had the last epoch.

**Fix.** A steward saves the highest commit that it is shown in `consensus/shown`, before it fetches anything. The file is outside `data/`, which a fetched checkpoint replaces. A quorum's signatures are checked whenever it is read, so neither a liar nor damage can name a far block. At every start the steward sits out the blocks before that commit, unless it has signed later ones.

It sits out the commit's own block only if the commit holds a vote that it has forgotten. The steward that showed the block may have been alone in having it. If that one dies, the others need every steward with a whole disk to decide the block again, so the file must not hold such a steward back. The earlier blocks are with all who signed the commit.

**Cost.** A start writes and syncs one small file. If the only steward with the blocks is lost for good, a restart no longer ends the wait, and an operator must remove the file; docs/operating.md says how. A steward that cannot write the file logs a warning and goes on, and is then guarded only until it stops. No message has changed.

**Test.** `TestAStewardRemembersAfterARestartWhereItWasShownTheLedgerToEnd` and `TestAStewardThatCannotSaveACommitStillSitsOutItsBlock` in `internal/steward/comet`.
