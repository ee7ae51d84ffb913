# repair-12: After a change of stewards, a former member never offered or released its copies

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** With three of four stewards replaced, `leave` never ended, and the log repeated "only retired stewards vouch for the charter".

**Cause.** The search for the cohort began from the old charter that had unseated the peer, and gave up when that no longer verified.

**Fix.** A charter that no longer verifies is left out of the search. What the search finds must still be at least as new as that charter's term.

**Cost.** None.

**Test.** `TestAPeerHandsItsCopiesOverAfterStewardsAreReplaced` in `e2e/outside`.
