# admitted-6: `where` said "does not answer" of a member that was sending its copy

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** One member had 1 Mbit/s, and `where` gave up on it after 7 s.

**Cause.** The rest got four times as long as the quick ones had taken.

**Fix.** The wait comes from what the slowest line needs, as in verdict-9. A member that overruns it is called too slow, and not silent.

**Cost.** `where` takes as long as its slowest honest member.

**Test.** `TestWhereWaitsForAMemberWhoseCopyIsOnItsWay` in `e2e/household`.
