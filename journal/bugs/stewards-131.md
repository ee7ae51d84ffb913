# stewards-131: A steward with a full disk passed for caught up

Status: fixed.

**Found by.** A trial of the operator's tools, on the real programs.

**How it showed.** With one of four stewards full, `nominate` accepted a council of three that needed it, and the ledger and all writes stopped. With all four full, the verdict stayed `ok` though the ledger was stuck. The metric `lanternpost_steward_caught_up` stayed 1.

**Cause.** A steward measured how long it had waited for a block by its oldest bundle, and it has none while it waits for its disk. `nominate` counted any steward that answered.

**Fix.** The wait counts from when the disk first stopped consensus until a new block is applied. `nominate` leaves out a steward that has waited longer than a lease, and than five seconds.

**Cost.** None. For the first lease of the wait the steward still passes, like one that is cut off.

**Test.** `TestAStewardWithAFullDiskSaysThatItIsStalled` and `TestNominateDoesNotCountAStewardThatIsStalled` in `internal/steward`.
