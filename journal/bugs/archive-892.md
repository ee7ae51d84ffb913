# archive-892: `put --timeout` over a deleted name said that no member had answered

Status: fixed.

**Found by.** An independent test of the waits of reads, on the real programs.

**How it showed.** With the stewards down, the error counted 0 members where 7 had answered, and named no cause. That breaks P81. It came with the fix of [reads-466](reads-466.md), and was never released.

**Cause.** The check for a folder spent its time on the tombstone, and then made a strict read with none left. That read's error replaced the true one.

**Fix.** A read that fails at the end of the check's time is the last. That covers a long handover; with the stewards down, the read also [ends sooner](reads-891.md).

**Cost.** None.

**Test.** `TestAPutOverAnUnconfirmedTombstoneNamesTheCauseAfterOneTimeout` in `archive`.
