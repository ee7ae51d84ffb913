# stewards-133: A steward that granted no leases passed for healthy

Status: fixed. It came with the fix of [stewards-130](stewards-130.md).

**Found by.** An attack on that fix, on the real programs.

**How it showed.** One steward's file of marks could not be replaced. The verdict was `ok`, `nominate` accepted a council that needed that steward, and all writes stopped. Also, a steward with a full disk had begun to log that its ledger was too old.

**Cause.** Only a wait for a block counted as a stall. Since [stewards-131](stewards-131.md), a wait for the disk also set off the warning about an old ledger.

**Fix.** The time without leases counts as a stall too, which the verdict words as a steward that is cut off. That warning is not given during a wait for the disk.

**Cost.** If two stewards of four are in this state, the verdict and errors say that the ledger is stuck, though only the leases are. `nominate` then refuses every council, also a larger one that would bring the writes back, so their disks must be mended first.

**Test.** `TestAStewardThatCannotSaveMarksGrantsNoLease` in `internal/steward`. The warning has no test.
