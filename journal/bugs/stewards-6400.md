# stewards-6400: After an outage of the stewards, orders erase before the retention, and `--since` misses them

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** With a retention of 60 s and an outage of 70 s, blocks were erased seconds after their deletes. `orders --exit-code --since 40s` gave 0 for a delete of 12 s ago. That breaks P97.

**Cause.** Stamps carry the ledger's date, which is held back after an outage and then leaps. The wait was counted across the leap, and `--since` compared the stamp with the user's clock.

**Fix.** From level 8 [the ledger keeps its leaps](../leaps.md). No wait counts them, and clients add them to the stamps that were early. Below level 8 members carry out no order.

**Cost.** Every outage lengthens the waits that cross it. A client asks the stewards one more question, or two in a network that was founded below level 8. Below level 8 no space comes back.

**Test.** `TestNoOutageShortensTheWaitOfARecoveryKeyOrAnOrder` in `internal/protocol/steward/ledger`; `TestAMemberCountsNoLeapOfTheDateTowardsTheRetention` and `TestBelowLevel8AMemberCarriesOutNoOrder` in `internal/protocol/peer/membership`; `TestAClientAllowsForALeap` in `internal/protocol/common/retention`.
