# repair-140: A pause within a round, or days with a full disk, still counted towards a loss

Status: fixed.

**Found by.** A test of the fix of [repair-130](repair-130.md). Who made that test was not recorded.

**How it showed.** In a test of [repair-130](repair-130.md). A member missed a revision once. Then it was paused for two days in the middle of a download, or for two days it had no room for the bytes that it was served. One sweep in which the six holders were busy then reported a `loss`.

**Cause.** A pause was noticed only between rounds, and a round whose download the store had failed passed for a try.

**Fix.** Over an hour in which a round stands still counts for no revision (at first the whole of any long round did not, which was [repair-170](repair-170.md)), and a sweep counts for none in a page whose download has failed at the member itself. The waits then go on from where they were, so that nobody can have them begin again in this way.

**Cost.** The report of a real loss comes later by that time.

**Test.** `TestRoundsThatStandStillOrFailDoNotCountTowardsALoss` in `internal/protocol/peer/repair`.
