# outside-6405: `up` never resumes once most peers' folders are gone

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** With four of seven folders deleted, `up` exited with 1 after three minutes, and served nothing. `7748687b` resumed.

**Cause.** The stewards wait for half of the ledger's peers, and the deleted ones come back with new ids. `up` gave `--without-peers` only if no peer at all had an epoch.

**Fix.** `up` asks the stewards what they wait for. If that is [only peers whose folders it has found gone](outside-7200.md), and every peer that is left has answered for a lease, it restarts them with `--without-peers`. If a peer cannot start, it may hold the epoch that gives a backup away, so `up` serves reads and says why.

**Cost.** Such a start takes 23 s. If the stewards were also restored from backups, and only the deleted peers held a later epoch, nothing is left that could show it.

**Test.** `TestUpResumesThoughMostPeersHaveLostTheirFolders` and `TestUpServesReadsAndGoesOnWithoutNoPeerThatCannotStart` in `cmd/lanternpost`.
