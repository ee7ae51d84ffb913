# archive-642: With every peer dead, `restore` waited out each chunk

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** The stewards were up. A restore of 153 MiB still ran after 419 s, and its bar said 88% with 120 of 400 files on disk. It came with [archive-306](archive-306.md), and `df229703` does not have it.

**Cause.** A diagnosis that only stewards had answered passed for a sign of life, and a chunk that had failed counted as done.

**Fix.** A diagnosis says whether there is any sign of a peer: one has answered, or a working council takes one for live. If no probe finds one and no chunk has come lately, `restore` names the rest without fetching. A failed chunk counts only as far as it has come.

**Cost.** None. While the stewards hear some peer, each chunk is still tried, since that peer may hold it.

**Test.** `TestARestoreStopsFetchingOnceOnlyStewardsAnswer` in `archive`, and `TestADiagnosisSaysWhetherThereIsAnySignOfAPeer` in `internal/protocol/client/survey`.
