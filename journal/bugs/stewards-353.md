# stewards-353: With two of seven stewards down, a third of the ledger's commands timed out

Status: fixed.

**Found by.** An independent test of the council, on the real programs. Listed as `council/4`.

**How it showed.** If the two proposed one after the other, every seventh block took 15 s with the public timings, and commands exited with 6. That broke N63.

**Cause.** Rounds grow patient fast, for the sake of slow disks. The second dead proposer was given the whole of that patience.

**Fix.** A round whose proposer is not connected is as brisk as the first.

**Cost.** A proposal that reaches a steward only through others gets no more time in later rounds.

**Test.** `TestTwoDeadProposersInARowCostNoPatientRound` in `internal/steward/comet`.
