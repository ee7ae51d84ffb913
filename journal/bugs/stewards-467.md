# stewards-467: A peer that is smaller than a seat takes one and drops it, for ever

Status: open. Listed as `disks/6`.

**Found by.** An independent test of disks and leavers, on the real programs.

**How it showed.** A peer with `--max-disk 16MB` did so every 57 s with the local timings. Each round cost two handovers, and 12 s of `degraded`. Nothing was lost.

**Cause.** A small capacity is rounded up, and nothing remembers that the seat did not fit.

**Fix.** None has been tried. A longer wait in the ledger changes who is seated, and so needs a new level. Without one, a peer that has lost its last seat for being full could go on saying that it is full, for twice as long each time.

**Cost.** None.

**Test.** `TestAPeerThatIsSmallerThanASeatIsNotSeatedAgainAndAgain` in `internal/protocol/ledger`.
