# archive-312: `put` emptied the list of folders, and `restore` dropped a path and a sticky bit

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** After `put .lanternpost/folders FILE`, `ls` was empty and confirmed. `restore --path A --path B` restored only B. A restore took the sticky and set-id bits off what had not changed. All exited with 0.

**Cause.** `put` looked only for manifests. The last of two flags won. The nine stored bits were taken for the whole mode.

**Fix.** A `put` to a part of the list needs `--replace`. A second `--path` exits with 2. `restore` compares and sets only the nine bits.

**Cost.** None.

**Test.** `TestABlockIsNotPutOverAFolder` and `TestARestoreLeavesTheBitsThatAreNotStored` in `archive`, and `testdata/slips.txtar` in `cmd/lanternpost`.
