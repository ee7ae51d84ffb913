# repair-171: Full members reported no loss beside bytes that they had no room for

Status: fixed. What a liar's claim left of it was [repair-172](repair-172.md).

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. Five full members lacked a lost revision, and another that the other two served. None reported the loss in two days, and two reporters are too few to be believed. Both copies stayed in their backlog, so the verdict would have been `degraded` and never `ok`, but it should have been `damaged`.

**Cause.** A download ends at the first bytes that the store refuses, and what nobody claims is searched for last.

**Fix.** When a full store has ended a download, the member runs another for those revisions of the page that no member has claimed. It is an ordinary download of a smaller page, and counts only if it runs to its end. Bytes that came and found no room did not end a wait, which was [repair-180](repair-180.md).

**Cost.** One more survey and search for such a page. A full member with such a revision rests between sweeps like any other, so it may take up to ten minutes to use room that has come.

**Test.** `TestFullMembersReportALossBesideBytesThatTheyHaveNoRoomFor` in `internal/protocol/peer/repair`.
