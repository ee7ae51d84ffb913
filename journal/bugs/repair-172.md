# repair-172: While most of a cohort is full, a liar's claim kept a loss from being reported

Status: fixed. The fix for [repair-171](repair-171.md) did not reach it.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. Five full members lacked a lost revision, and another that was served. A liar said that it had both. None of the five reported the loss in two days. Both copies stayed in their backlog, so the verdict would have been `degraded` where it should have been `damaged`.

**Cause.** A full member gave up a page at the first bytes that it could not store, and then searched only for what nobody claimed. That search ended in the same way if somebody who did not claim a revision served it.

**Fix.** In one sweep a day, a full member fetches every revision that at most f members claim, checks it and throws it away. What does not come is timed as usual, and tried in every sweep from then on. More than f claimants include an honest one, so their revisions are not fetched. More than f liars could still hide a loss, which was [repair-474](repair-474.md). That is a limit of the design and no bug, since a cohort is trusted to have at most f bad members.

**Cost.** A full member downloads the scarce part of its backlog once a day, and once after each start, at repair's usual pace. Its report of a claimed loss may come a day later than that of a member with room.

**Test.** `TestALiarsClaimDoesNotKeepFullMembersFromReportingALoss` and `TestAFullMemberSeldomFetchesWhatItCannotKeep` in `internal/protocol/peer/repair`.
