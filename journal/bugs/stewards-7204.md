# stewards-7204: Orders that are given while most stewards' clocks are slow keep their old dates

Status: open.

**Found by.** A lead from a test on real processes, shown on the ledger alone.

**How it showed.** The clocks are five hours slow from the founding, and are put right a minute after an order. The order then passes for five hours old, so `orders --since` and `cancel --since` miss it. Its wait is not shortened.

**Cause.** A stamp carries the date by the stewards' clocks. When those are put right, the ledger gets the same readings as after an outage, before which the dates were true.

**Fix.** None yet. To take every earlier date for early would make `--since` pick old orders after every outage. Until then, leave `--since` out after the clocks have been wrong.

**Test.** `TestAnOrderUnderSlowClocksIsNotTakenForAnOldOne` in `internal/protocol/steward/ledger`, marked as expected to fail.
