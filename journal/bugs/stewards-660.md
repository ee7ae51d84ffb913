# stewards-660: Stewards that remember votes which nobody holds any more stop the ledger

Status: fixed. `df229703` has it too.

**Found by.** An independent test under load and faults, on the real programs.

**How it showed.** The power was cut when two stewards of four had precommitted and a third had prevoted. Those three came back with an empty `cs.wal/wal`, and the fourth had not seen their votes. No write succeeded in 60 s, nor after a restart of all stewards, which breaks P54 and P68. `status` said that the stewards were out of reach. With only two logs emptied, writes worked after 6 s.

**Cause.** `restrain` lets the three go on from their recorded votes. CometBFT begins round 0 again, and a signer that has precommitted refuses to prevote. `endRound` owes a precommit only if another steward shows the prevote, and `endStuckRounds` needs a quorum of prevotes. So the round never ends.

**Fix.** A steward whose recorded prevote is missing from its round casts that very vote again, and signs nothing new.

One that goes on after it has lost its lock now skips the whole round of its last vote, as one does that is shown a forgotten vote. In that round and those before, it votes for no block wherever nobody sends it a vote of its own.
That can be a second vote at one step, but it cannot help to decide a block. A precommit for no block binds nobody, and a prevote for none risks no more than the votes without a lock that `mayResume` has just allowed.

We do not cast a recorded precommit again. If three stewards did so for a block that was only in their logs, all would wait for that block for ever.

**Cost.** None.

**Test.** `TestTheLedgerGoesOnAfterVotesThatNobodyHoldsAnyMore` and `TestTheLedgerGoesOnWhicheverVotesWereLostWithTheLogs` in `internal/steward/comet`.
