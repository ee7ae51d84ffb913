# stewards-354: `--withdraw` called a carried motion withdrawn

Status: fixed.

**Found by.** An independent test of the operator's tools, on the real programs.

**How it showed.** Three stewards carried a raise for a later epoch, and then withdrew. Each was told that the motion had no votes and was not carried, and the level rose. That broke N65.

**Cause.** The ledger accepts any withdrawal, and the command did not look at what it had taken back.

**Fix.** It exits with 2 if the steward had no open vote. If the motion is gone afterwards, a quorum must show that it has not taken effect, or the command exits with 6. No reply shows that of a pardon, a write-off or an acknowledgement, so the only vote for one of those is still called withdrawn if all the other votes come while the command runs.

**Cost.** None.

**Test.** `TestAVoteForACarriedMotionIsNotCalledWithdrawn` in `internal/protocol/common/council`.
