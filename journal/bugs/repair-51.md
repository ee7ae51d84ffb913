# repair-51: A newcomer on a slow line fetched each proof four or five times

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test with six honest sources and a line of 1 Mbit/s, a handover asked for 16,145 proofs to get 4,000, and took 196 s instead of 61 s.

**Cause.** [sim-14](sim-14.md) ended every claim after ten seconds. The requests to all the sources share one line, so each took longer than that. Every source then counted as slow, and none left a proof to another.

**Fix.** A claim's time runs only while claims keep some source idle. It is ten seconds, and as long as the claimed proofs take at 1 Mbit/s.

**Cost.** Two liars who trickle can hold up a handover for 16 s. On a slow line the last batches may still be fetched more than once.

**Test.** `TestAHandoverOverASlowLineFetchesFewProofsTwice` in `internal/protocol/peer/repair`.
