# store-941: After one failed sync a member could not hand its term over

Status: fixed.

**Found by.** An independent test of the core.

**How it showed.** The sync of a vote failed at three members. The cohort got a new term at once, which did not open, so no write was saved. That broke P59, and `df229703` has it too.

**Cause.** The index still listed the proposal that the log had cut off, and a handover's list of pending proposals failed on it.

**Fix.** The list passes over that proposal, since no vote was given for it ([store-1050](store-1050.md)). In the same test, writes were then saved again after 2 s.

**Cost.** See store-942.

**Test.** `TestAStoreListsItsProposalsForAHandoverAfterAFailedSync` in `internal/storage/store`.
