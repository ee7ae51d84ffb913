# outside-10: A steward whose disk filled exited, and sometimes with a panic

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Stewards ended with "no space left on device", and one with a panic, when their disks were filled.

**Cause.** CometBFT panics when it cannot write, and does not recover while it fetches old blocks or replays its log. A failure to open the data again ended the program, and a panic at that point could pass for damage.

**Fix.** A failed write ends that run of consensus wherever it happens. If the disk is full, the steward says so, waits until a megabyte can be written, and starts again. It does the same at its own start.

**Cost.** None. A panic if the disk filled just as the log began a new file was left, and is fixed as [stewards-28](stewards-28.md).

**Test.** `TestAStewardWithAFullDiskSaysSoAndWaits` in `internal/steward`.
