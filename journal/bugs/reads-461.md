# reads-461: On a line of 1 or 2 Mbit/s, `ls --blocks` leaves out many names, and exits with 9

Status: open. Listed as `commit/1`.

**Found by.** An independent test of writes and slow lines, on the real programs.

**How it showed.** Of 2,501 names, 1,575 to 2,064 were listed, and the error blamed the cohorts. That breaks P82 and P81.

**Cause.** All the members of up to 32 cohorts are asked at once. One whose reply waits for 3 s behind the others is dropped.

**Fix.** None has been tried. Time in which the line moves could be excused, and an unconfirmed cohort asked again. The test has one cohort's replies wait, so a fix that only takes turns in `client` needs a test there.

**Cost.** None.

**Test.** `TestAPageWaitsForRepliesThatQueueOnASlowLine` in `internal/protocol/catalogue`.
