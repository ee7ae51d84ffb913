# repair-130: Time in which a member did not try counted towards a loss

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. A member missed a revision once, and then for two days was not seated, had a bare seat, or was paused. Its next sweep reported a `loss` of what six members held, who were busy or away for that moment.

**Cause.** The waits were measured from the first miss, whatever the member had done since.

**Fix.** Only the time between two tries by one sweep counts. A seat that is taken up again has a new sweep, and so has every seat after over an hour without a round. Pauses within a round, and rounds that the disk fails, are [repair-140](repair-140.md).

**Cost.** The report of a real loss comes later by the time in which the member did not try. A shorter pause than an hour and one period of reconciling still counts.

**Test.** `TestTimeInWhichAMemberDidNotTryDoesNotCountTowardsALoss` in `internal/protocol/peer/repair`. `TestNoNumberOfMembersThatPleadBusyHidesALossForGood` used to skip eight hours at a time, which is now a pause. Its members now sweep all day, and it asserts what it did.
