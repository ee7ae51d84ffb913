# outside-913: `up` did not resume if a steward could not start though its key was not known to be lost

Status: fixed.

**Found by.** It is what [outside-822](outside-822.md) had left.

**How it showed.** With one steward's `identity.key` unreadable, or its `genesis.json` damaged, the others waited for it. `up` served nothing and gave up after three minutes, which broke N53.

**Cause.** `up` excused only a steward whose key was missing, damaged or another.

**Fix.** `up` misses a steward whose key it cannot read, and any that exits before writes work. For the latter it starts the others again, with `--without`. The folder is left as it is.

That folder may be whole while the others are backups, and to excuse it could then begin a second history. So `up` first compares the stewards' records of their last votes, also for a lost key. A vote on a block follows a quorum's votes on the one before, so after any stop or crash some other steward is at most one block behind.
If none is, or the record cannot be read, nobody is excused. `up` then says why writes wait, and serves reads. It does the same if too few stewards are left for a quorum, where it used to exit.

**Cost.** `network.json` can appear while writes do not work, as it already could on a full disk. A new network whose stewards all fail takes 30 s longer to give up.
Backups that lack only the last block or two pass for a crash. A steward that lacks both a readable key and the record of its last vote is excused whatever blocks it has. One with its key and no record is awaited: to excuse it began a second history in an independent test, where its ledger was on a disk that was away.

**Test.** `TestAStewardWhoseKeyCannotBeReadIsMissed`, `TestAStewardWhoseLedgerIsOnADiskThatIsAwayIsAwaited` and `TestAStewardWhoseVotesCannotBeReadIsAwaited` in `internal/app/localnet`. `TestUpResumesThoughAStewardCannotStart` and `TestUpServesReadsAndBeginsNoSecondHistoryIfOnlyBackupsCanStart` in `cmd/lanternpost`.
