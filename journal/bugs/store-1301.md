# store-1301: The verdict was `ok` while restarted members and liars together stopped a cohort's writes

Status: fixed.

**Found by.** `TestTheMixedLoadAmidLiarsGetsNoWrongAnswer`, with the public timers, in one run of two.

**How it showed.** Two peers were restarted soon after a new term, and waited 15 s for the next. Two others lied to readers. Only four members answered in the open term, so writes were refused, and `status` said `ok` meanwhile. That broke P75.

**Cause.** The survey asked only that t members say that they take writes. The liars said so too. A member with no open term counted as whole, since it had every revision.

**Fix.** A cohort with such a member is `degraded`, as one with a silent member is.

**Cost.** After a restart the verdict returns to `ok` only with the next term, which takes up to 20 s with the public timers. One or two full members still left it `ok`, which is [verdict-2301](verdict-2301.md).

**Test.** The condition "a member has no term, so that two liars could stop writes" in `internal/protocol/client/survey`.
