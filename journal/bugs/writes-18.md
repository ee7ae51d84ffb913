# writes-18: A handover could wait for ever for a version of the registry that stewards no longer claimed

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** `TestATermIsOpenOnlyOnTheLeasesOfAQuorum` failed in one run of eight. It takes its cases in the order of a map, and failed when the stewards first told of a registry and then of none.

**Cause.** A handover waited for the version that each steward had given when it first listed the seat (writes-3), even if that steward gave a lower one later. Honest stewards do not go back, so only the test is known to have been hit.

**Fix.** It waits for the lowest version that each has given with the seat. Any of those has all that came before the charter.

**Cost.** None.

**Test.** `TestAHandoverDoesNotWaitForARegistryThatStewardsNoLongerClaim` in `internal/protocol/peer/membership`.
