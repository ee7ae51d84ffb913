# outside-404: The test of a crash fails now and then under the race detector

Status: fixed.

**Found by.** CI.

**How it showed.** The peer ended with SIGSEGV, where the test wants SIGABRT. Under the race detector that happened in 22 of 715 runs on `df229703`, and in 19 of 706 on `b5d15bdd`.

**Cause.** The signal can find a thread inside the race detector's own code, on another stack. Go 1.26 then faults while it prints that stack.

**Fix.** The test is built only without the race detector, as the released program is. It is otherwise unchanged, and CI still runs it twice.

**Cost.** None. A process that dies of a signal reports no race by its exit code.

**Test.** `TestACrashIsNotTakenForBadInput` in `cmd/lanternpost`.
