# stewards-340: Backups from before a change of council began a second history, and could replace the true one

Status: fixed.

**Found by.** An independent test of the council, on the real programs. Listed as `council/6`.

**How it showed.** Four founders were backed up, the council grew to seven, and the four were restored. They went on as the old council and signed epoch numbers again, so a cancelled invitation admitted a collection. Nothing reported it. Once they had the current genesis, the three intact stewards fetched their checkpoint and deleted the true ledger. That broke P66 to P68, and P72.

**Cause.** Nothing could tell them of the succession: they turned the newer stewards away, and could not check the peers' epochs. A checkpoint was taken on the word of its holders alone.

**Fix.** A peer whose heartbeat is refused, and a steward that is taken for a stranger, send the successions in the new message `ShowCouncil`. After a cold start a steward also asks the seeds and its ledger's peers, which works with peers of `df229703`. A ledger that lacks a known succession neither votes nor answers. One that has gone past it gives nobody anything, and says so in its log, `status` and `stewards`.
A fetched checkpoint is compared with the known successions and the steward's own epochs, and is refused if it contradicts them. The data that a checkpoint replaces is moved to `consensus/replaced`.

Backups that hear from nobody who knows better for two heartbeats still go on, and stop when they do hear.

**Cost.** After the first change of council, each steward sends the others an empty message twice a heartbeat. A cold start with no live peer waits two heartbeats. The last replaced data stays on disk. A steward with a history that the others contradict, as after `--without`, waits for its operator.

**Test.** `TestBackupsFromBeforeAChangeOfCouncilLearnOfItFromTheOtherStewards`, `TestASecondHistoryStopsWhenAPeerShowsTheLaterCouncil` and `TestAStewardKeepsItsLedgerWhenACheckpointContradictsIt` in `internal/steward`.
