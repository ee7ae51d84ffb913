# archive-6108: a second `cancel --since` took back the orders that the first had left

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** What the owner had pruned long before was public again.

**Cause.** The orders that stay were restated with the canceller's key and a new stamp.

**Fix.** The cancel [notes what it has picked](../giving-orders.md#what-a-cancel-leaves), so the rest are listed and picked as they were given.

**Cost.** None.

**Tests.** `TestOrdersThatACancelLeavesKeepTheirKeysAndDates`.
