# verdict-6: With the stewards down, five dead members were not `damaged`, and three liars without a seat were

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** With no ledger in reach, a cohort with two members left vanished from the survey, and three spare peers could report a loss as its members.

**Cause.** A cohort was whoever answered and claimed it.

**Fix.** Seats come from the newest signed charters that the survey finds or knows, and claims count for nothing. The verdict is never `ok` without the stewards.

**Cost.** Without the stewards, `status` looks for cohorts for up to 30 s, one after another, so its figures cover only a part of a large network.

**Test.** `TestFiveSilentMembersAreDamageWithTheStewardsDownToo` and `TestPeersWithoutASeatCannotInventDamageWhileTheStewardsAreDown` in `internal/protocol/client/survey`.
