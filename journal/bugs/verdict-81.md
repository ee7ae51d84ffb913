# verdict-81: A member cut off a long reply on a stream after 21 s, though its bytes were moving

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Once [verdict-80](verdict-80.md) let `where` wait, all seven members reset their streams about half a minute into their copies, on a line of 1 Mbit/s.

**Cause.** A frame had one deadline of 21 s, however long it was. Seven copies of 1 MiB need a minute on that line.

**Fix.** A long frame is written in parts of 80 KiB, and each part has that time.
That was incomplete. The member still ended the stream two minutes after its last request, so a test that read three copies at a seventh of 1 Mbit/s was cut off after 121 s. Each part of a long reply that the caller takes now begins those two minutes again.

**Cost.** A caller that keeps reading at 4 KB a second can have a reply of 1 MiB kept for over four minutes. It is still evicted when memory is short.

**Test.** `TestALongFrameIsGivenUpOnlyIfItStalls`, `TestAStreamIsNotAbandonedWhileItsRepliesAreMoving` and `TestASlowReaderHoldsNothingOnceItStalls` in `internal/transport`.
