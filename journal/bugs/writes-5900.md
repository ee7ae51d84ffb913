# writes-5900: A gateway on a very slow line with a deep queue refused some writes that were moving

Status: fixed.

**Found by.** CI, on `a0ad17af`, where it was the only failure in 62 jobs: `TestNoCallFailsWhileItsBytesAreMovingAndAllOthersDo`.

**How it showed.** A gateway had 1 Mbit/s with a queue of 10 s, and eight writes of 200 KiB at once. One was refused after 37 s, with "the bytes were still on their way". Nothing of it was written.

Thirty such lines at once make it common. These are the writes that failed, of 240, on eight cores of a busy host. Only the second pair ran at the same time.

| | `33e36b3b` | `a0ad17af` |
|---|---|---|
| first | 3 | 18 |
| second | 12 | 4 |

So both have it, and these runs cannot rank them. `7748687b` was not tried.

**Cause.** No write stood still for ten seconds, as we had guessed. Its clock lost time that had been excused, in all 51 failures that were logged.

1. `Deadline.Excuse` ignored all time before the end of the last excuse. Reports come late, from many connections, so a short one cancelled most of a long one just behind it.
2. `Line` kept only its latest clog, which a call reads only when its time is up. One prompt answer erased the rest, and a late report could not close a lull.

**Fix.** Excuses count in any order, and a line keeps its last ten clogs. On four cores that took the failed writes from 35 of 720 to none of 1,440. The first change alone left a write 2.9 s at the least, and both 6.4 s.

As first built, any second between two prompt answers passed for a clog, so a call to a dead cohort would wait for as long as a large upload beside it lasted. A clog is now kept only if a short exchange was late in it.

**Not changed.** A dial and a single request get no excuse for a clog, and `Limit.hasRoom` takes writes behind one for stalled. Each of those costs a repeat or a longer queue, and ends no call.

**Test.** `TestExcusesCountInAnyOrder`, `TestAClogIsExcusedAfterItHasEnded`, `TestTheTimeBetweenPromptAnswersIsNoClog` and `TestALateReportClosesALull` in `internal/flow`, and `TestManyGatewaysOnDeepSlowLinesRefuseNoWrite` in `e2e/outside`.
