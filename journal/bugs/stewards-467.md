# stewards-467: A peer that is smaller than a seat takes one and drops it, for ever

Status: fixed. Listed as `disks/6`.

**Found by.** An independent test of disks and leavers, on the real programs.

**How it showed.** A peer with `--max-disk 16MB` did so every 57 s with the local timings. Each round cost two handovers, and 12 s of `degraded`. Nothing was lost.

**Cause.** A small capacity is rounded up, and nothing remembers that the seat did not fit.

**Fix.** From level 6 the ledger backs off. A peer that loses a seat while it is full gets none for balance or rotation for a while, and is a late choice for a vacancy. The wait begins when it has room again. The first is a handover's time, the second four graces, and each further one four times as long, up to a tenure. A peer that claims under 8 GiB, and so is rounded up, skips the first. A tenure without such a loss, or [a doubled claim](stewards-901.md), clears the record.
At first every peer had the short wait, from the loss of its seat. An independent test showed that it ended while the peer was still full, so `disks/6` still failed. Skipping it for all kept large peers that had filled only once out for four days, and failed `TestFullPeersGiveWayFirstWhereTheyStopWritesAndMakeNoNewCandidates`.

**Cost.** A new level, below which the bug remains. A peer that has filled twice, or a small one that has filled once, stays under its share for four days with the public timings, even if another program filled its disk. One that never fits is still tried after 4, 16 and 64 days, and then once in a tenure. `disks/6` watches for 165 s, and so ends before the second try.

**Test.** `TestAPeerThatIsSmallerThanASeatIsNotSeatedAgainAndAgain`, `TestAFullPeersWaitBeginsWhenItHasRoomAgain` and `TestAPeerThatWaitsStillRelievesAFullOne` in `internal/protocol/steward/ledger`.
