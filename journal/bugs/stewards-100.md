# stewards-100: Stewards that came back from backups voted again on the blocks after the last epoch

Status: fixed. The fix below has since given way to [one rule for every start](../one-history.md#whose-answers-a-steward-waits-for), which needs no note on disk.

**Found by.** A trial of the promises, on the real programs.

**How it showed.** Three stewards of four were restored from backups, and waited as they should. The fourth, which had the whole ledger, was started, and they fetched its blocks. From the block of the last epoch on, they voted again on blocks that had long been decided. If the fourth paused for six seconds, they decided other blocks and issued epochs, and then halted when it woke. Cancelled invitations were missing from the second history. Without a pause, their votes could clash with their old ones and stop the ledger, which failed `TestForgetfulStewardsStartNoSecondLedger` once in nine runs.

**Cause.** A steward learned where the ledger ends only at its start, from those who answered then, and these were restored too. The epoch that the peers held was the only other guard, and it says nothing of the blocks after its own.

**Fix.** A steward that finds itself behind an epoch after a cold start is stale. It signs nothing, and tells the others that it does not vote. Once it has the epoch, it waits until a steward that votes answers it, or all the others do. It then starts consensus again, and sits out every block up to the highest commit that it has been shown, whether or not the steward that showed it answers again. Only a quorum's signatures count, so a liar cannot name a far block. A note in `consensus/data/stale` keeps it stale across a restart, and its next signature voids the note.

It does not sit out the block that is still being decided, even if the whole steward holds a vote of its own on that. This is as when all four are started together. Three that sat out would never go on, which is [stewards-23](stewards-23.md). Stewards whose disks are whole cannot all be stale, since a quorum of them has signed the epoch.

**Cost.** A steward that lacks an epoch when most stewards start restarts its consensus once, which takes a few seconds. If the only whole steward is lost while the others fetch from it, they wait for an operator; docs/operating.md gives the way out. No message has changed. A steward that lagged honestly, and kept running, is still believed about the end of the ledger if nobody who knows better answers, which is a backup that no running steward can contradict.

**Test.** `TestRestoredStewardsDoNotVoteAgainOnTheBlocksAfterTheLastEpoch`, `TestAStewardSitsOutABlockThatItWasShownBeforeConsensusStartedAgain` and `TestAStewardIsStaleOnlyUntilItsNextSignature` in `internal/steward/comet`. `TestRestoredStewardsGoOnWithOneThatHasTheWholeLedger` shows that the wait ends.
