# stewards-7404: Three successors cost a sleeper its seat

Status: open.

**Found by.** A test on real processes.

**How it showed.** A member was switched off, and three peers in turn took its seat and went for good. It returned with its store long before the write-off, and got no seat. After two successors it did.

**Cause.** A seat's line has four places. `fillSeat` drops whoever has been gone longest, though those who came after it have gone too.

**Fix.** None has been built. A longer line passes the test, and only moves the bug. A change of the line's order would need a level of its own.

**Test.** `TestAPeerThatIsBackWithinAWeekGetsItsSeatHoweverManySuccessorsHaveGone` in `internal/protocol/steward/ledger`.
