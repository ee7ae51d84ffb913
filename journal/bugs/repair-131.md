# repair-131: Members that restarted every day never reported a loss that three liars vouched for

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. Three members pleaded busy for bytes that nobody had, and an honest member ran for eight hours a day. After four days it had reported nothing.

**Cause.** The day of [repair-100](repair-100.md) was counted in memory.

**Fix.** Once in a handover's wait, a member notes in its store how long it has tried for each revision that has been stuck for that long. After a restart it goes on from there.

**Cost.** One note of under 1 MB every 15 minutes, while revisions are stuck and not yet reported. A restart loses up to 15 minutes of the day. The last hour must still be run at one stretch, so that no single sweep makes a report.

**Test.** `TestRestartsDoNotPutOffTheReportOfALossForGood` in `internal/protocol/peer/repair`.
