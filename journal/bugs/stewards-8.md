# stewards-8: Full members were never relieved while their cohort had a gap or was to merge

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Three full members stopped a cohort's writes for as long as it looked for lost terms. Before a merge they did so for good, since the merge waited for them.

**Cause.** A full peer's seat was moved only where a seat may be moved for no pressing reason.

**Fix.** A full member goes on the same terms as a leaver: from any working cohort that can spare it.

**Cost.** None.

**Test.** `TestFullMembersAreRelievedWhileCohortsAreToMerge` and `TestFullMembersAreRelievedWhileACohortHasAGap` in `internal/protocol/steward/ledger`.
