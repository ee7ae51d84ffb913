# stewards-136: `nominate` counts on a newcomer that was started on a full disk, or whose disk hangs

Status: open. It is what [stewards-134](stewards-134.md) has left. No fix has been tried.

**Found by.** The tester who attacked that fix, on the real programs.

**How it showed.** A waiting newcomer was restarted on a full disk. A vote for a council that needed it carried, and the ledger and all writes stopped until it had room. No answer was wrong, and nothing was lost.

**Cause.** Such a steward waits for room before it serves, and its transport meanwhile says that it is busy, as a newcomer does that is ready. On a disk that hangs, its probe never returns.

**Fix.** None yet. `nominate` would have to count only a newcomer that says that it has lately found room.

**Cost.** None.

**Test.** `TestANewcomerThatIsStartedOnAFullDiskSaysSo` in `internal/steward` is marked.

**Meanwhile.** If the new council needs that newcomer for a quorum, writes stop until its disk is mended; read its log before the vote.
