# archive-7105: one fast clock dated all later versions in the future

Status: fixed.

**Found by.** Reading the code of [archive-6320](archive-6320.md).

**How it showed.** Every later put kept the false date, so a tool that compares dates could skip changes.

**Cause.** A version is never dated before the last, whatever that date is.

**Fix.** A date that lies over 15 minutes beyond its revision's stamp does not count. A bound on the gateway's own clock could not tell a fast clock then from a slow one now.

**Cost.** A put that comes before the stamp still takes the false date. While the stewards' date is over 15 minutes behind, a gateway with a slow clock can date a version before the last.

**Test.** `TestAFastClockDoesNotDateLaterVersionsInTheFuture`.
