# reads-7409: A paused command holds up the reads of its home

Status: open.

**Found by.** A test on real processes.

**How it showed.** A `put` was stopped while it had the home's floors locked. The gateway of that home then refused reads with 503, until the command went on or ended.

**Cause.** All of a home's processes append to one file of floors, under one lock. A read must raise its floor before it answers, or a later one could go back.

**Fix.** The refusal now [names its cause](reads-6808.md). Nothing has been tried that would let the read go on, such as a file for each process.

**Test.** `TestAPausedProcessDoesNotKeepOthersFromRaisingFloors` in `internal/storage/floors`.
