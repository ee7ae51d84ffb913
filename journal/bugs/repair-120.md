# repair-120: A holder that sent all it had claimed of a batch was taken for faulty

Status: fixed.

**Found by.** A test of the fix of [repair-80](repair-80.md). Who made that test was not recorded.

**How it showed.** In a test of the fix of [repair-80](repair-80.md). The only holder of a large revision was busy with it. Meanwhile it sent the one revision that it had claimed of a batch of two. The large one was reported as a `loss` after half of the hour that it should have had.

**Cause.** The holder was blamed for an incomplete batch if it had claimed any of the batch, even only what it then sent. So it was shunned, and its word that it was busy no longer counted for that page.

**Fix.** It is blamed only if it has claimed a revision that it left out.

**Cost.** None.

**Test.** `TestAHolderThatSendsAllItClaimedOfABatchStillExcusesWhatItIsBusyWith` in `internal/protocol/peer/repair`.
