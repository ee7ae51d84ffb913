# reads-400: A read waits for a former member until its time is up

Status: fixed.

**Found by.** A run of 4,000 peers, in [the work that was set aside](../set-aside.md).

**How it showed.** Three of 46,378 final reads were refused, though their copies were on seven disks. In a test on `df229703`, such a read waited for the whole of its minute.

**Cause.** Guides still named an evicted member, and the read asked it for the copy. Its answer was set aside, since no charter seats it, but the fetch went on counting on it. While liars claimed something newer, nobody else was asked.

**Fix.** A request whose answer has been set aside is written off.

**Cost.** If a newer charter then seats that peer after all, one copy has been fetched twice.

**Test.** `TestAReadDoesNotCountOnAFormerMemberThatGuidesStillName` in `internal/protocol/client/quorum`. The large run was not repeated.
