# writes-6004: An unchanged `add` succeeded beneath an aborted write, and in a frozen collection

Status: fixed.

**Found by.** Three tests on real processes.

**How it showed.** An `add` or a `delete` was stopped in its last write. The owner added the right tree, with exit code 0. `gc` later finished the aborted write, which replaced the folder, or had it erased. And after `move`, a repeated `add` succeeded in the old network, for a revision that the new one lacked.

**Cause.** If the tree equalled the newest revision, `add` reported success from a read. A read shows neither pending proposals nor a freeze.

**Fix.** `add` confirms the revision, also where it adopts a rival's equal tree. It writes if any member shows something pending or is silent, or if its home has given up on a write to that block. [Late writes](../late-writes.md) has the limit that is left.

**Cost.** Two round trips for an unchanged tree. While a member is silent, it waits up to two seconds, and then makes a new revision.

**Test.** `TestABlockIsConfirmedOnlyIfNoWriteCanStillReplaceIt` in `internal/protocol/client/quorum`. `TestAnAddThatFindsNothingToDoLeavesNoAbortedWriteToUndoIt` and `TestAClientConfirmsNothingBeneathAWriteThatItHasGivenUpOn` in `client`.
