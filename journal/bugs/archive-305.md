# archive-305: A blocked pipe hung a node or a command, through SIGTERM

Status: fixed.

**Found by.** Independent tests of use in the field and of folders, on the real programs. Listed as `field/2` and `folders/10`.

**How it showed.** After Ctrl-S in its terminal a peer stopped working, and still ran 40 s after SIGTERM, against P55. So did a `get` whose output nobody read.

**Cause.** Every goroutine that logged waited for stderr. A signal only cancelled a context, which a blocked write does not heed.

**Fix.** A daemon waits a second for a stalled log, then queues lines, and then drops and counts them. A command that has not ended 10 s after a signal exits, and so does a daemon after a minute.

**Cost.** A log that is not read loses what comes after 4,096 lines.

**Test.** `TestADaemonGoesOnWhileNobodyReadsItsLog` in `internal/app/cli`, and `testdata/blocked-output.txtar` in `cmd/lanternpost`.
