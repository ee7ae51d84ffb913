# verdict-162: A loss that had made way in the ledger could not be acknowledged while its members still reported it

Status: fixed.

**Found by.** The work on [verdict-161](verdict-161.md), by reading. Tests of the ledger and of the survey then showed it; it was not run on the real programs.

**How it showed.** The ledger no longer named a loss, and all seven members still had it in their books, as they do when over 1,024 losses are spread over many cohorts. The survey counted it as lost although the stewards had acknowledged every loss, so the verdict would have stayed `damaged`.

**Cause.** A loss counted as acknowledged only if the ledger named it.

**Fix.** The finding that stands for the unnamed losses is also kept when an acknowledged one makes way, and is dated when the last did. Once it is acknowledged, so is each loss that the ledger does not name, unless more than f members have first seen it after that date.

**Cost.** A loss that members saw before that date, and have yet to file, reads as acknowledged until they have. Members whose clocks are ahead can keep the verdict `damaged`.

**Test.** `TestAnAcknowledgementCoversTheLossesThatHaveMadeWayAndNoLaterOne` in `internal/protocol/client/survey`, and `TestAnAcknowledgedLossThatMakesWayStaysAcknowledged` in `internal/protocol/steward/ledger`.
