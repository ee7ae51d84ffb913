# transport-17: Repair took half of a line that its household was using

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** After the shaper was rebuilt for [transport-3](transport-3.md), an upload beside repair got 9.5 to 9.8 of 20 Mbit/s, where it must have half.

**Cause.** We did not trace it fully. Short further asks of repair went with small blocks, and so passed repair's ceiling, and repair that was giving way still made the node try a higher rate.

**Fix.** Repair's further asks keep its priority. Its share falls while the node's own pings meet a queue, and no report raises it meanwhile. The upload now gets 11.4 Mbit/s (one run), against about 13 before either change.

**Cost.** Repair on an idle line has 17.6 of 20 Mbit/s, where it had nearly all.

**Test.** `TestRepairLeavesTheLineFitToUse` in `e2e/household`.
