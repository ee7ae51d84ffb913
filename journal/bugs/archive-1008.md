# archive-1008: A repeated `move` counted a deletion that awaited its sync

Status: fixed.

**Found by.** An independent test of the fix of [store-1052](store-1052.md), on the real programs.

**How it showed.** `move` was killed while the new members synced a block's deletion, and was repeated at once. It exited with 0. Those syncs then failed, and after a restart the deleted content read as fresh. That broke P73, and `16b57e0d` has it too.

**Cause.** `move` asked whether the newest revision is kept only if that had content. A read gives a deletion as an error, which did not tell.

**Fix.** That error now tells, and `move` writes such a deletion again.

**Cost.** A repeated `move` can add a second deletion to a block's history.

**Test.** `TestAMoveWritesADeletionAgainOnlyIfNoMemberVouchesForIt` in `client`.
