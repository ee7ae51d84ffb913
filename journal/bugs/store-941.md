# store-941: After one failed sync a member could not hand its term over

Status: fixed.

**Found by.** An independent test of the core.

**How it showed.** The sync of a vote failed at three members. The cohort got a new term at once, which did not open, so no write was saved. That broke P59, and `df229703` has it too.

**Cause.** The index still listed the proposal that the log had cut off, and a handover's list of pending proposals failed on it.

**Fix.** That of [store-942](store-942.md). The proposal is listed and may be carried over, which its writer expects of any that it has sent. In the same test, writes were then saved again after 2 s.

**Cost.** See store-942.

**Test.** `TestAStoreListsItsProposalsForAHandoverAfterAFailedSync` in `internal/storage/store`.
