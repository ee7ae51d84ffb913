# repair-702: Each new term can restart a leaver's wait, so `leave` has no bound amid outages

Status: open. Listed as `K31`.

**Found by.** [The check from outside](../outside-check.md).

**How it showed.** While nodes kept restarting, three of seven `leave` commands had not returned after three minutes. Nothing was lost.

**Cause.** `grace.patient` begins the wait for every member again at a later term, if no copy has gone since the wait ended. Each restart of a member brings a term.

**Fix.** None that is safe. A holder cannot tell whether a wait in which nothing went gave the honest members a chance: they may have been full, or their term not open.

We built a holder that begins the wait again only once, which passes the marked test. But after members had been full through three terms, it gave up the last copy on five receipts while the other two were briefly away. That widens [repair-471](repair-471.md), so it was not kept. A slow `leave` is the lesser harm.

**Cost.** None.

**Test.** `TestNewTermsDoNotKeepRestartingALeaversWait` in `internal/protocol/repair` is marked. `TestEveryWaitInWhichNothingCouldGoIsGivenAgainToALaterTerm` fails for the fix that was tried.
