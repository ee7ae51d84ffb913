# stewards-358: Founders that are wiped one at a time take a second history from one another

Status: fixed. It was what [stewards-355](stewards-355.md) had left, and `df229703` has it too.

**Found by.** An independent test of that fix, on the real programs.

**How it showed.** Four founders came back from backups older than a council of seven, and ran alone. They were then wiped and started in turn. In 3 runs of 3 the ledger stood still. The three intact stewards kept the true ledger.
With all four stopped first, 3 runs of 4 went on. In the other no block came in 35 s.

**Cause.** A founder that is not yet wiped counts only as overtaken, so it still shows its commit, checkpoint and blocks. One with an empty disk has nothing to hold those against.
The other stall came back in 3 of 62 runs of the new test. A founder that has the same place in both councils gets its precommit from the second history accepted by the intact stewards. Once wiped, it is shown that vote, and skips the round. With three such founders the round has a quorum of neither prevotes nor precommits, and never ends.

**Fix.** A steward whose blocks end before the change of council asks whether the present council has decided a block. It knows that if more stewards than can be lying show a commit that only that council can have signed, or if it knows that council's third epoch.
It then takes commits, votes and checkpoints only from stewards that show a commit of that council, and connects only to those, until it has caught up. In the true history every block of a former council comes before theirs, so the others have nothing that it needs.

A steward that has skipped a round now votes for no block in it, wherever nobody sends it a vote of its own.

We did not have the founders find out that they are forked. One that has pruned the block in question, or has not got that far, has nothing to compare, and one that has just restarted answers before it knows.

What is left is [stewards-723](stewards-723.md): a commit does not show which of two councils signed it if both have the same size, and its signers have the same places in both, as after a change of address. And too few intact stewards, of a council with under three epochs, prove nothing.

**Cost.** While it catches up across a change of council, a steward fetches from fewer others.

**Test.** `TestFoundersThatAreWipedOneAtATimeTakeTheTrueHistory` in `internal/steward`, and `TestTheLedgerGoesOnAfterForgottenPrecommitsWithoutPrevotes` in `internal/steward/comet`.
