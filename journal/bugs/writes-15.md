# writes-15: A conditional write that had taken effect could be told of a conflict

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test. Five members voted for a write, and their votes did not reach its writer. A liar can fetch such votes and publish the proof. Another writer then signed a change with the same condition above it. The write was told of a conflict, though it was in the log.

**Cause.** Two writes with the same condition cannot both take effect, so the write took the other for evidence that it had failed. But members do not judge conditions, and a writer can sign one that it has never tried.

**Fix.** A promise says whether the member has any proposal or proof of the write. A write that has sent a proposal reports a conflict with such a rival only if t members of the same term lack it. That is so after any honest race, since the winner's t promises showed nothing of it.

**Cost.** A reservation and a promise each have a new field, in version 5 of the protocol. A write that loses a race after sending its proposal may wait a second for the other members. Its outcome is unknown if the term has changed meanwhile, or if its voters and the members who are silent or lying are more than f together.

**Test.** `TestARivalsClaimToTheSameConditionDoesNotShowThatTheWriteFailed` in `internal/protocol/client/quorum`.
