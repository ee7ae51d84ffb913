# stewards-467: A peer that is smaller than a seat takes one and drops it, for ever

Status: fixed. Listed as `disks/6`.

**Found by.** An independent test of disks and leavers, on the real programs.

**How it showed.** A peer with `--max-disk 16MB` did so every 57 s with the local timings. Each round cost two handovers, and 12 s of `degraded`. Nothing was lost.

**Cause.** A small capacity is rounded up, and nothing remembers that the seat did not fit.

**Fix.** From level 6 the ledger backs off. A peer that loses a seat while it is full gets none for balance or rotation for a while, and is a late choice for a vacancy. The first wait is a handover's time, the second four graces, and each further one four times as long, up to a tenure. A tenure without such a loss, or a doubled capacity, clears the record.

**Cost.** A new level, below which the bug remains. A peer whose disk has filled twice stays under its share for four days with the public timings. One that never fits is still tried once in a tenure.

**Test.** `TestAPeerThatIsSmallerThanASeatIsNotSeatedAgainAndAgain` in `internal/protocol/ledger`.
