# repair-702: Each new term can restart a leaver's wait, so `leave` has no bound amid outages

Status: open. Listed as `K31`.

**Found by.** [The check from outside](../outside-check.md).

**How it showed.** While nodes kept restarting, three of seven `leave` commands had not returned after three minutes. Nothing was lost.

**Cause.** `grace.patient` begins the wait for every member again at a later term, if no copy has gone since the wait ended. Each restart of a member brings a term.

**Fix.** None has been built. A holder cannot tell whether a wait in which nothing went gave the honest members a chance: they may have been full, or their term not open. If it stopped waiting, five liars' receipts could take the last copy while the other two were briefly away. A slow `leave` is the lesser harm.

**Cost.** None.

**Test.** `TestNewTermsDoNotKeepRestartingALeaversWait` in `internal/protocol/repair`.
