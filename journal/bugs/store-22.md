# store-22: A read that failed for a moment could cost a store its id

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In two tests. In one, a read of the index failed just as a damaged record was being noted. In the other, a running store replayed its log after such a read, while one sector of the log was out of reach for half a minute. Each store took a new id, and so counted as emptied.

**Cause.** The first took the failure for want of room to note the loss. The second judged the sector at once, as a start does.

**Fix.** The first leaves the record for the next try. A running store waits for up to a minute for the reads that its replay needs.

**Cost.** Such a store serves nothing during that wait.

**Test.** `TestAFailedReadWhileDamageIsNotedCostsNoID` and `TestAReplayAfterAFailedReadWaitsForTheLog` in `internal/storage/store`. `TestReadersWhoseReadsFailMisleadNeitherEachOtherNorAWriter` found nothing more.
