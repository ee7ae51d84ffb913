# stewards-842: The advice on `--without` did not say that writes can stay stopped

Status: fixed.

**Found by.** An independent test of the fix of [stewards-722](stewards-722.md), on the real programs.

**How it showed.** Three stewards were restored from before a cancellation, and started with `--without` for the fourth. No write succeeded, though the manual said that only the cancellation would be lost.

**Cause.** Peers now hold an epoch for a cancellation, and no flag lets a steward vote behind an epoch that others hold. The advice had not followed.

**Fix.** The manual, the changelog and `council.Explain` say so. We keep the behaviour: to go on would sign an epoch twice, and let the cancelled invitation admit.

**Cost.** None beyond that of stewards-722.

**Test.** `TestAPeerGivesAwayBackupsFromBeforeAnOperatorsDecision` in `internal/steward` shows the behaviour. No test checks the wording.
