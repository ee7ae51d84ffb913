# stewards-6402: A program with other rules makes all stewards set their ledgers aside, for good

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** Stewards of level 7 that were started on `7df0df12`, or on a build with changed rules, moved their data to `consensus/damaged`. The right program then had no ledger, and writes stayed stopped.

**Cause.** Every panic in a replay was taken for damage, and nothing ever looked at what had been set aside.

**Fix.** [A replay with another outcome stops the steward](../failed-replays.md), and each start takes back data that is whole. Released programs still set it aside.

**Cost.** Each start reads the folders that were set aside, until they are removed.

**Test.** `TestStewardsWithOtherRulesStopAndKeepTheirLedgers` and `TestStewardsThatHaveAllSetTheirDataAsideTakeItBack` in `internal/steward/comet`.
