# repair-39: A liar that kept restarting cost a holder a new wait for every few pages

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A member took no copy, and brought about a new term every few pages. With the public timers the holder released those few pages in each 40 minutes, so `leave` with a large store would have taken months.

**Cause.** By [repair-29](repair-29.md), every new term began the wait again if any copy was left, and copies are left for as long as a sweep takes.

**Fix.** A new term begins the wait for the whole cohort again only if no copy has gone since the last wait ended. A newcomer still gets a wait of its own, by [repair-33](repair-33.md).

**Cost.** None. A holder that restarts may wait once more.

**Test.** `TestALiarWhoBringsAboutNewTermsCostsAHolderOnlyOneWait` in `internal/protocol/peer/repair`.
