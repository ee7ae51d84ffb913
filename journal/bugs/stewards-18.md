# stewards-18: `invite` did not tell a founder that its key had been removed

Status: fixed.

**Found by.** The review from outside of `b1b6fac` listed it, among what the documents had already admitted. Who first found it was not recorded.

**How it showed.** The stewards removed a founder's key. Its `invite` still printed invitations, which admitted nobody.

**Cause.** The command asked nobody about a key that the genesis names, so that a founder can invite before any steward runs.

**Fix.** It always asks the stewards, and refuses a key that they do not list. If they do not answer, it says so and makes the invitation.

**Cost.** A founder's `invite` takes up to 3 s while no stewards run.

**Test.** `TestInvitersAndInvitationsCanBeRevoked` in `cmd/lanternpost`.
