# stewards-660: Stewards that remember votes which nobody holds any more stop the ledger

Status: open. `df229703` has it too.

**Found by.** An independent test under load and faults, on the real programs.

**How it showed.** The power was cut when two stewards of four had precommitted and a third had prevoted. Those three came back with an empty `cs.wal/wal`, and the fourth had not seen their votes. No write succeeded in 60 s, nor after a restart of all stewards, which breaks P54 and P68. `status` wrongly says that the stewards are out of reach. With only two logs emptied, writes worked after 6 s.

**Cause.** This is from reading the code. `restrain` lets the three go on from their recorded votes. CometBFT begins round 0 again, and a signer that has precommitted refuses to prevote. `endRound` owes a precommit only if another steward shows the prevote, and `endStuckRounds` needs a quorum of prevotes. So the round never ends.

**Fix.** None has been tried. A steward that resumes could cast its recorded vote again, and help to end that round. It must first be shown that this cannot make a steward vote twice.

**Way out.** In that test, wiping the two that had precommitted, but for their keys, ended the stop in 12 s. They then forget their votes, so all four must be running.

**Test.** `TestTheLedgerGoesOnAfterVotesThatNobodyHoldsAnyMore` in `internal/steward/comet`, marked as expected to fail.
