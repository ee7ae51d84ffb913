# stewards-963: Restored stewards took the level of an idle network back to 5

Status: fixed.

**Found by.** An independent test of the operator's tools, on the real programs.

**How it showed.** An idle network had been at level 6 for 15 s when every steward was restored from a backup from before the vote. All the peers ran on. The network went on at level 5 and reported nothing, which broke N1.

**Cause.** [stewards-722](stewards-722.md) lodged no epoch for a raise, on the ground that a new level begins with one. Level 5 does, since it renews every charter. Level 6 makes none.

**Fix.** When a level comes into force, the stewards have an epoch made and lodge it with peers, as for any other decision. By then an epoch can hurry nothing. No message or rule of the ledger changes.

**Cost.** A raise makes up to one epoch for each steward. Backups from before it are then of no use by themselves. `status` shows the new level a few blocks before the peers hold its epoch.

**Test.** `TestAPeerGivesAwayBackupsFromBeforeTheLevelRose` in `internal/steward`.
