# stewards-844: If two stewards of four forget their votes in mid-block while the other two have different locks, the ledger stops

Status: fixed.

**Found by.** [stewards-23](stewards-23.md) names the case. It was taken to need two lost logs, until `TestForgetfulStewardsStartNoSecondLedger` failed once in CI.

**How it showed.** All four stewards were restored, and then one got its whole folder back. For three minutes no steward answered, and no write was saved. That goes against P54.
CI kept no logs. Twelve more runs passed. We then killed the stewards just as the first had precommitted, and one run of six failed in the same words. A run in which the peers started 3 s late, our other guess, passed.
The test could also fail in those words through a fault of its own, which we found by reading and have not seen: the steward whose folder it kept might be a block behind an epoch that the other three had just signed. It now keeps the folder that has the most epochs.

**Cause.** The whole steward came back with a lock on the next block. A commit usually has three signatures, so it showed only two of the three backups that they had forgotten votes. Those sat the block out. The third voted, and precommitted to no block before the locked one had reached it.
Two stewards cannot end a round. And `mayResume` let the other two vote again only if those who remembered had the same lock, which could no longer come about.

**Fix.** If the locks differ, a steward votes again as a follower: in each round it prevotes only for what all who remember have prevoted for. If a block was decided, an honest one of them is locked on it, so the followers help no other. They all agree once that one has proposed its block.
Where they differ, a follower prevotes for a block that does not exist, which only lets the round end. Prevotes for no block would release the locks.

| option | verdict |
|---|---|
| Count every steward that an epoch has found short as forgetful | Three forgetful ones vote freely, so CI's run would have passed. It leaves two lost logs, and three backups that start together with the whole steward. |
| Vote freely once two have forgotten | No rule stops a liar then. But with no liar, the two may have decided the locked block before they forgot. |
| Pass the highest lock on, with its prevotes | It takes a new message, and CometBFT can lock only on a block that it has. |
| **Follow the prevotes** | Chosen. It needs nothing that is not gossiped already. |

**Cost.** Up to one round for each steward. Followers wait for every leader, so one more fault in that block stops the ledger, and they say whom they miss. At first [a follower ignored its own lock, and voted freely after a restart](stewards-3306.md).

**Test.** `TestTheLedgerGoesOnWhenTwoLogsAreLostAndTheOtherLocksDiffer`, `TestTheLedgerGoesOnWhenTwoAreRestoredAndTheOtherLocksDiffer` and `TestAFollowerHelpsNoQuorumThatALeaderIsNotIn` in `internal/steward/comet`.
