# repair-702: Each new term could restart a leaver's wait, so `leave` had no bound amid outages

Status: fixed. Listed as `K31`.

**Found by.** [The check from outside](../outside-check.md).

**How it showed.** While nodes kept restarting, three of seven `leave` commands had not returned after three minutes. Nothing was lost.

**Cause.** A holder began the wait for every member again at a later term, if no copy had gone since the wait ended. Each restart of a member brings a term.

**Fix.** A holder [counts chances](../release.md#the-last-members) for each copy and member, and has no wait to restart. A sweep counts only if t members have answered for the copy, so a term in which the members were full or not open counts for nothing.

Before that we built a holder that began the wait again only once. But after members had been full through three terms, it gave up the last copy on five receipts while the other two were briefly away. That widens [repair-471](repair-471.md), so it was not kept.

**Cost.** None.

**Test.** `TestNewTermsDoNotKeepRestartingALeaversWait` in `internal/protocol/peer/repair`. `TestEveryWaitInWhichNothingCouldGoIsGivenAgainToALaterTerm` fails for the fix that was not kept.
