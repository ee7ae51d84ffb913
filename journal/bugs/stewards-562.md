# stewards-562: Two seconds of I/O errors made all stewards set a sound ledger aside

Status: fixed. `df229703` has it too.

**Found by.** An independent test under load and faults, on the real programs.

**How it showed.** The syncs of all stewards failed with EIO for 2 s, as on one shared disk. Each moved `consensus/data` to `consensus/damaged`, and then said that it had no ledger. Writes stayed stopped, which broke P54 and P68.

**Cause.** Every EIO while the data was being opened counted as damage, even one from a sync.

**Fix.** A failed write or sync never counts as damage. Any other EIO does only if the disk takes writes, and more stewards vote or show a commit than can be lying ([stewards-661](stewards-661.md)). Until then the steward keeps its data, and tries it again every second.

**Cost.** A steward with a bad sector waits while too few others have the ledger, and `status` says that its disk takes no writes. Data that was set aside before is not tried again: stop the steward, and move `damaged` back to `data`.

**Test.** `TestAPassingIOErrorAtAllStewardsCostsNoLedger` in `internal/steward/comet`.
