# stewards-961: A steward that had missed a change of council and its reversal could take a second history

Status: fixed.

**Found by.** Reading the code, after [stewards-840](stewards-840.md).

**How it showed.** Only in a test of the rule. A council grows from six to seven and shrinks again, and a steward's blocks end before both changes. Some of the seven come back from backups and go on. The steward took their commit for the end of the ledger, and would have fetched blocks from them.

**Cause.** `narrowSources` took validators with the keys of the present council to mean that the disk had come to that council's term. So the rule of [stewards-358](stewards-358.md) was not applied.

**Fix.** If the present keys have served before, and another council's commit is above the steward's last block, the rule applies as it does to any disk from before a change.
We do not ask the ledger whether it is behind. At a start every ledger is, and stewards that are up to date would then all shut out one that lags.

A second history by the returning keys themselves cannot be told by its signers. That is part of [stewards-723](stewards-723.md).

**Cost.** Such a steward fetches from fewer others while it catches up.

**Test.** `TestAStewardThatMissedACouncilAndItsEndTakesNothingFromIt` in `internal/steward/comet`.
