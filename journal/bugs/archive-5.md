# archive-5: Running `move` again rewrote a history, and could end on an old revision

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** One old revision had no bytes. Each run wrote all the later ones again, and after a stopped run the next succeeded with a draft as the newest.

**Cause.** The new log was matched only against the head of what was left, so one revision that had been passed over made all later ones look unwritten. Nothing checked how the block ended.

**Fix.** Each revision of the new log is matched with any old one of the same content. Only what is lacking is written, and the newest is written again if something older has come after it, or if too few members hold it. The move refuses to go by a log that the new network cannot confirm.

**Cost.** A revision whose bytes turn up late is out of order, and the newest is then in the log twice.

**Test.** `TestMovingAgainWritesNothingTwice`, `TestAMoveThatWasStoppedDoesNotEndOnAnOlderRevision` and `TestARevisionThatTurnsUpLateIsMovedAndDoesNotBecomeTheNewest` in `e2e`.
