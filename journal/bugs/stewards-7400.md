# stewards-7400: Orderly leaves can open a gap

Status: open.

**Found by.** A test on real processes.

**How it showed.** All seven members of a large cohort left in good order, and seven newcomers copied slowly. Writes stopped with the third move. A gap was then opened and written off, and `put --if-absent` replaced a saved block, with a warning of the gap. With the public timers, writes stop once a seat's proofs take over 30 minutes to copy, and the write-off takes a week.

**Cause.** `canSpare` counts a newcomer as settled once it has sat for a `Handover`, whether or not it is ready. `stalled` and `writtenOff` then go by the clock too, though every old member is live and has its store.

**Fix.** None has been built. The test passes if `canSpare` counts only members that are ready. That was tried on this test alone, and it would need a level of its own, and a bound on how long liars can keep a leaver.

**Test.** `TestLeaversKeepTheirSeatsUntilTheNewcomersHaveTakenOver` in `internal/protocol/steward/ledger`.
