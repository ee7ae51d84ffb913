# archive-6111: `replace-owner` at a spent quota locked everybody out

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** It revoked the old key, exited with 6 every time, and left the new home without rights.

**Cause.** The home got its grant only after the old key's pending writes had been finished, for which there was no room.

**Fix.** The home gets it once the ledger has the change, and the command can be run again. A revocation may overdraw the quota to finish a write, and a change of limits prints its grant even if that fails.

**Cost.** None.

**Tests.** `TestATakeoverThatIsCutShortLeavesTheNewHomeItsRights`, and `taking-down.txtar`, in `cmd/lanternpost`. Neither spends a quota, so only the run on real processes has shown the overdraft.
