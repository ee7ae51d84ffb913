# outside-7200: `up` forks a restored ledger when peers from outside its folder are late

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** `up` had 7 peers, and 9 more had joined. Its folder was restored from a backup, and the nine started 30 s late. `up` gave `--without-peers`, and overwritten blocks were read in their old revisions with exit 0. That breaks P54 and P72. It came with the fix of [outside-6405](outside-6405.md), and was in no release.

**Cause.** `up` took the answers of all peers in its own folder for proof that the others were gone.

**Fix.** `up` keeps the ids of the peers whose folders it has found gone, and asks each waiting steward which peers it has not heard. It gives the flag only if all of those are gone. Otherwise it serves reads and says why, and the stewards go on when the peers are back. Nor does it give the flag at once any more when all of its own peers' folders are gone. The flag is left out of the `argv` in `network.json`, by which scripts start a steward again.

**Cost.** One new message, which `up` sends only to its own stewards. If peers from outside never return, or an earlier release has already replaced the lost folders, the operator must give the flag.

**Test.** `TestUpGoesOnWithoutNoPeerFromOutsideItsFolder` and `TestUpResumesThoughMostPeersHaveLostTheirFolders` in `cmd/lanternpost`; `TestAPeerIsGoneAtEveryStartUntilItsFolderIsPutBack` in `internal/app/localnet`.
