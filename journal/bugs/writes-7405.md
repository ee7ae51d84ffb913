# writes-7405: While a member is silent, an unchanged tree makes a revision

Status: open.

**Found by.** Reading the code.

**How it showed.** In a test. With one member of seven silent, the confirmation of a block that nobody was writing ended with a conflict. `add` then saves the unchanged tree again, against promise N26.

**Cause.** A write with a single vote can still be finished, and the silent member may have one. So a confirmation needs every member's promise. This is a cost of the fix for [late writes](../late-writes.md#nothing-to-do), whose bug was worse.

**Fix.** None has been tried. A confirmation would have to leave something at t members that keeps a lower proposal from being finished.

**Test.** `TestABlockThatNobodyIsWritingIsConfirmedWhileAMemberIsSilent` in `internal/protocol/client/quorum`.
