# repair-172: While most of a cohort is full, a liar's claim keeps a loss from being reported

Status: open. The fix for [repair-171](repair-171.md) does not reach it.

**How it showed.** In a test. Five full members lacked a lost revision, and another that was served. A liar said that it had both. None of the five reported the loss in two days. Both copies stay in their backlog, so the verdict is `degraded` where it should be `damaged`.

**Cause.** A full member gives up a page at the first bytes that it cannot store, and then searches only for what nobody claims. That search ends in the same way if somebody who did not claim a revision serves it.

**Fix.** None. Only the bytes can show that a claim is true. To fetch every claimed revision and throw it away would have each full member download its whole backlog in every sweep, from the few holders that members with room need. That was not built.

**Cost.** None.

**Test.** `TestALiarsClaimDoesNotKeepFullMembersFromReportingALoss` in `internal/protocol/repair`, marked as expected to fail.

**Meanwhile.** While `status` says that a cohort has no room and that copies are still to be made, some of those may be lost; give its members room, and they will report any that are.
