# reads-823: A plain `get` can exit with 9 during a change of council or an orderly restart

Status: no bug. It breaks no promise.

**Found by.** An independent test of the operator's tools.

**How it showed.** While peers restarted one at a time, 5 reads of 1,250 exited with 9. While stewards were replaced, dozens of 987 did. Each gave the right bytes within half a second, and said that they were unconfirmed.

**Cause.** Between two terms, no t members of an open term can confirm a read. A plain read then delivers what it has found, with the caveat that P80 and N32 require. P90 promises that no call is lost, and such a call is answered. Its test counts it so too.

**Fix.** None was needed. To wait for the next term would slow the plain reads of every cohort in a handover. A script that takes any proven revision gives `--allow-unconfirmed`.

**Cost.** None.

**Test.** `TestAnAnswerWithACaveatIsDeliveredButIsNoSuccess` and `TestAdjacentReleasesWorkTogetherAndNoCallIsLost`.
