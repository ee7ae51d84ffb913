# reads-461: On a line of 1 or 2 Mbit/s, `ls --blocks` leaves out many names, and exits with 9

Status: fixed. Listed as `commit/1`.

**Found by.** An independent test of writes and slow lines, on the real programs.

**How it showed.** Of 2,501 names, 1,575 to 2,064 were listed, and the error blamed the cohorts. That breaks P82 and P81.

**Cause.** All the members of up to 32 cohorts were asked at once, outside the transport's congestion window. One whose reply waited for 3 s behind the others was dropped, and a cohort after 30 s.

**Fix.** Pages of names take turns in that window, as a block's bytes do, and their wait is excused while the line moves. The 30 s begin only once all the unheard members could be liars. A member that runs out of time is asked once more, for twice as long, unless more than f have answered promptly. The same listing is now whole after 15 s.

**Cost.** A cohort that is wholly silent costs a listing 9 s, where it cost 3.

**Test.** `TestAPageWaitsForRepliesThatQueueOnASlowLine` and `TestAPageWaitsWhileHonestRepliesMoveAndNoLonger` in `internal/protocol/client/catalogue`.
