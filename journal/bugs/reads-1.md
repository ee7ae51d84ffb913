# reads-1: Liars of two terms could add up to say that a revision is kept

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** Two lying members and a lying former one said that they held a revision, and the read called it kept. So `add` could skip a chunk that no honest member has.

**Cause.** The tally counted every head that it had been given, and a read that follows its cohort to a new term has heads from the old one too.

**Fix.** Only the members of the charter that the read goes by are counted.

**Cost.** None.

**Test.** `TestLiarsOfTwoTermsDoNotAddUpToAKeptRevision` in `internal/protocol/client/quorum/tally`.
