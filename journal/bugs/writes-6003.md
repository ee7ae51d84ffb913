# writes-6003: One put took effect twice, and undid later writes

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A gateway's line went down for two seconds during a put. Another client read that put, and replaced it on a condition, with success. When the line came back the put was the newest again. A version that had been deleted by its id came back in the same way.

**Cause.** The rival had finished the pending put. Its writer was then outbid, and signed the change again above everything.

**Fix.** A plain write recalls its attempts before it signs again, and saves a copy if there is one. [Late writes](../late-writes.md) has the argument.

**Cost.** A plain write that has lost a race takes one more round trip, or up to five if its rival is never proven. Its outcome is unknown if its copy has been erased, or has been overtaken in an earlier term.

**Test.** `TestAWriteThatARivalHasFinishedIsNotSignedAgain`, `TestAnAttemptIsNotSavedOnceItsWriteHasBeenSignedAgain` and `TestAWriteThatFindsNoRivalReservesBeforeItAsks` in `internal/protocol/client/quorum`.
