# stewards-4: After stewards were replaced, a running writer's new proofs were unanchored for good

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Three of four stewards were replaced within one term. New proofs were unanchored and never stamped, and with the stewards down a new reader found no route.

**Cause.** A term outlived its council. Members and busy writers kept its charter as they had first fetched it, without a bridge.

**Fix.** A new council renews every charter, 256 in each heartbeat. The old term closes, so every member and writer fetches the new one, and learns of the succession with it.

**Cost.** One more handover for each cohort at each change of council.

**Test.** `TestARunningWritersProofsAreAnchoredAfterStewardsAreReplaced` and `TestReadsGoOnWithoutStewardsAfterStewardsAreReplaced` in `internal/steward`.
