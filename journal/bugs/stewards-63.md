# stewards-63: An error blamed the stewards when too many peers had been evicted

Status: fixed.

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises.

**How it showed.** Three peers of seven were evicted, and kept running. A write was rightly refused, but its error said that the stewards were not working, and heard only four peers.

**Cause.** [stewards-54](stewards-54.md) blames the stewards if t members answer and fewer than t peers are live. An evicted member answers, and is not live however well it is heard.

**Fix.** The stewards are blamed only if t peers would be live were they all heard. A dead peer counts in that too, which left [stewards-72](stewards-72.md).

**Cost.** None.

**Test.** `TestDiagnosisNamesTheCause` in `internal/protocol/client/survey`.
