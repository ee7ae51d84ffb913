# stewards-136: `nominate` counts on a newcomer that was started on a full disk, or whose disk hangs

Status: fixed. It is what [stewards-134](stewards-134.md) had left.

**Found by.** An attack on that fix, on the real programs.

**How it showed.** A waiting newcomer was restarted on a full disk. A vote for a council that needed it carried, and the ledger and all writes stopped until it had room. No answer was wrong, and nothing was lost.

**Cause.** Such a steward waits for room before it serves, and its transport meanwhile says that it is busy, as a newcomer does that is ready. On a disk that hangs, its probe never returns.

**Fix.** `nominate` no longer counts a refusal as a sign of life. It asks a newcomer what it waits for, which one answers only if it has opened its folder and has found room within the last few seconds.

**Cost.** None.

**Test.** `TestANewcomerThatIsStartedOnAFullDiskSaysSo` and `TestNominateCountsNoNewcomerThatOnlySaysThatItIsBusy` in `internal/steward`. No test has a disk that hangs.
