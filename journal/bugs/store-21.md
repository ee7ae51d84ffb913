# store-21: An owner could pass a member's disk limit by as much as its collection had once weighed there

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test: an owner began its further tries at a full member ([store-13](store-13.md)), and its collection then shrank by 1 MiB. It got 515 tombstones into the reserve, in place of three.

**Cause.** The tries were measured from the collection's weight when they began.

**Fix.** They are measured from the least that it has weighed since.

**Cost.** None.

**Test.** `TestWhatACollectionHasFreedGivesItNoMoreTries` in `internal/protocol/peer/quota`.
