# stewards-5: `nominate` let through a council that had no running quorum

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Two newcomers that nobody ran were added to four stewards. The ledger stopped, with no way to vote back.

**Cause.** The command asked for a quorum of the old council, and never for one of the new.

**Fix.** It also needs a quorum of the new council: stewards who stay where they are and have caught up, and newcomers that answer with their keys. The ledger cannot know who is running, so the check stays in the command, which every voter runs.

**Cost.** A newcomer that the new council needs for its quorum must be started before the vote, and stewards move one at a time. A newcomer's address for consensus still cannot be tried beforehand.

**Test.** `TestNominateRefusesACouncilThatHasNoRunningQuorum` and `TestNominateCountsNewcomersThatRunAndNoAddressThatItCannotTry` in `internal/steward`.
