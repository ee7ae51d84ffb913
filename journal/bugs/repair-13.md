# repair-13: A member with no bytes at all passed every audit by naming a council that does not exist

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** It answered each read with zeros under a proof with an unknown council, and was never reported. A steward's hearing ended without a verdict on the same answer.

**Cause.** An unknown council may mean that the auditor is behind, so that error was turned into a pass, and the bytes were never checked.

**Fix.** The bytes are checked against the proposal first, which takes no council. A proof that cannot be verified then counts as silence does, and makes the auditor ask the network for news of the stewards. A steward goes on to ask for the bytes, and convicts on those.

**Cost.** None.

**Test.** `TestAMemberThatServesJunkUnderAnUnknownCouncilIsReported` and `TestAMemberThatServesOnlyProofsThatCannotBeVerifiedIsReported` in `internal/protocol/peer/repair`, and `TestOnlyAPeerThatContradictsItselfIsGuilty` in `internal/steward/audit`.
