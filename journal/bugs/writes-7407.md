# writes-7407: An aborted write that only a liar holds can replace a confirmed revision

Status: open.

**Found by.** Reading the code.

**How it showed.** In a test. A write reached only a liar before its process was killed. A command with nothing to do then confirmed the revision before it, and succeeded. The liar showed the write to the next conditional one, which finished it and ended with a conflict.

**Cause.** A confirmation signs no proposal, so it leaves nothing above the aborted one. A home notes only the writes that it has itself given up on.

**Fix.** None has been tried. [To note each write before it is sent](../late-writes.md#nothing-to-do) would cover a killed process, for a sync before every write, but not another home.

**Test.** `TestAnAbortedWriteThatALiarHidesDoesNotReplaceAConfirmedRevision` in `internal/protocol/client/quorum`.
