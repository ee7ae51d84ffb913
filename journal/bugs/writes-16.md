# writes-16: A conditional write that met a returning copy was told of a conflict, and could take effect later

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test with no liar. After a write-off, a write's proposal reached one member, and a lost revision came back before it tried again. It was told of a conflict. The next conditional write found the proposal, and finished it.

**Cause.** A conflict buries what the write has sent only if the revision that is saved is above that. A gap can bring back a revision beneath it, or take away the one that it expected.

**Fix.** A write that has sent a proposal reports an unknown outcome if the block's newest revision is then another than it expected, and is beneath that proposal.

**Cost.** None.

**Test.** `TestAWriteThatMeetsAReturningCopyIsNotCalledAConflictWhileItIsPending` in `internal/protocol/client/quorum`.
