# archive-6215: A read-only top stopped the next `restore`

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A user's second restore into the folder that the first had made failed with "permission denied".

**Cause.** Only `--sync` made the target writable.

**Fix.** Every restore does, as for the folders below, and gives the permissions back. Its marker has them, in case it is killed.

**Cost.** None.

**Test.** `TestAReadOnlyTargetIsWritableOnlyDuringARestore` in `archive`.
