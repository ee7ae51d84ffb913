# repair-80: Bytes that their holders were too busy to send were reported as lost

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** With every member at the least `--max-bandwidth` and flooded, a newcomer reported a `loss` of revisions that six members held ([transport-50](transport-50.md)). In a test three newcomers did so, which is enough to make the verdict `damaged`.

**Cause.** A member reported whatever had not come for as long as a handover waits, whether the others had said that they lacked it, or that they had it and were busy.

**Fix.** The wait begins again whenever more than f members say that they have the bytes, and have been only busy or late. Within f, one of those is honest, and it stops after a day ([repair-100](repair-100.md)). A member that has failed a request in any other way does not count. If fewer say so, or a former holder is busy, they may all be lying, and the wait is four times as long, once. Meanwhile the copies count as stuck, and the verdict is `degraded`.

**Cost.** A liar who pleads busy puts off the report of a real loss from 15 minutes to an hour, and can add one timeout to each page that has something stuck. If f members or fewer have a revision, and refuse it for that whole hour, it is still reported until it comes: nothing tells them from liars, and it is out of reach.

**Test.** `TestBytesThatMoreThanFMembersAreTooBusyToSendAreNotReportedLost` and `TestMembersThatPleadBusyPutOffTheReportOfALossOnlyForAWhile` in `internal/protocol/peer/repair`.
