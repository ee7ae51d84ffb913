# stewards-5000: After a power cut, stewards waited for peers that only another's ledger named

Status: fixed.

**Found by.** CI.

**How it showed.** `TestAPeerGivesAwayBackupsFromBeforeAnOperatorsDecision` stops all four stewards as soon as the first shows that a peer is admitted, and starts them again. Once in CI the first was still catching up a minute later, though every steward and the peer ran. Those steps alone failed in 1 of 206 runs with the homes in memory, and in 0 of 290 on a disk and starved (measured).

**Cause.** Only the first steward had applied the block that admits the peer. It heard its witness and voted, but one voice may be a liar's, so the other three [waited for half of their own witnesses](../one-history.md#a-quorum-of-peers), of whom they had none. They would have fetched the block only after that wait. Three backups from before the present peers joined waited in the same way beside a whole steward.

Our wrong guess was CometBFT's change from fetching blocks to deciding them.

**Fix.** A steward that waits for the peers, and has been shown blocks that it lacks, fetches them meanwhile if another is voting. It signs nothing, and tells the others that it is still starting. When the wait is over it starts consensus again, since CometBFT never repeats a vote that was refused. The rule for voting is unchanged.

| option | verdict |
|---|---|
| Have the test wait until all four show the peer | A power cut does not wait. |
| Go on if the ledger names no witness | That is how a backup from before the peers joined looks. |
| Count heartbeats from peers whom the ledger does not name | Anybody can send those. |

**Cost.** Such a steward starts consensus twice, which takes about a second more.

**Test.** `TestStewardsFetchTheBlocksThatNameThePeersAndVoteOnlyOnceTheyHearThose` in `internal/steward`. The test that showed it is unchanged.
