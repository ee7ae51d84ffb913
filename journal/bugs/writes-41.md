# writes-41: A member whose clock stepped forward forgot superseded proposals early

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test. A peer's wall clock gained an hour, and a proposal that had just been superseded expired within a minute, and not after ten. A conditional write counts on every honest member to show one for five minutes, as [writes-22](writes-22.md) and [writes-30](writes-30.md) say. With two liars, one such member is enough for a false conflict or a false success.

**Cause.** The peer gave the store's upkeep the wall clock, and the store compares that with the date at which it found a proposal superseded.

**Fix.** Upkeep gets the date at which the peer started, and the monotonic time since. A step still counts after a restart, but a write goes by what members lack only within one term, which no member's restart outlasts.

**Cost.** Time for which a machine is suspended does not count, so a proposal may be kept longer.

**Test.** `TestAClockThatStepsForwardDoesNotExpireAProposalEarly` in `internal/protocol/peer/repair`.
