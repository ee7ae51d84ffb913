# outside-10: A steward whose disk filled exited, and sometimes with a panic

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Stewards ended with "no space left on device", and one with a panic, when their disks were filled.

**Cause.** CometBFT panics when it cannot write, and does not recover while it fetches old blocks or replays its log. A failure to open the data again ended the program, and a panic at that point could pass for damage.

**Fix.** A failed write ends that run of consensus wherever it happens. If the disk is full, the steward says so, waits until a megabyte can be written, and starts again. It does the same at its own start.

**Cost.** None. CometBFT can still panic if the disk fills in the instant in which it begins a new file of its log, once in 10 MB.

**Test.** `TestAStewardWithAFullDiskSaysSoAndWaits` in `internal/steward`.
