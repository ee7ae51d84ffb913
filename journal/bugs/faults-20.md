# faults-20: One burst cut a peer's uplink to a quarter for seconds

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** While we traced [faults-3](faults-3.md), the ceilings of peers on lines of 50 Mbit/s fell to between 7 and 27 Mbit/s, and took a second or two to recover. That happened 7 and 17 times in two runs of `town`, to peers that were busy with readers.

**Cause.** It came with the fix of [faults-1](faults-1.md). A sounding's three pings leave together, so one burst that overflowed the router could cost them all. The node took that for a swamped line, and halved what it was sending 400 ms later, when the burst was over.

**Fix.** The first lost sounding in a row does not bring the ceiling below what the line has carried with no queue. The second does, as before. In three runs of `town`, 16 lost soundings then left no ceiling below 34 Mbit/s. The p99 of reads did not measurably change.

**Cost.** A line that has suddenly become much slower is flooded for one more sounding, which is about half a second.

**Test.** `TestOneBurstThatCostsThePingsDoesNotThrottleALine` in `internal/flow`.
