# stewards-9: In a cohort with a gap, one bad member kept restarted members from voting

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A liar made 32 terms by restarting. Two honest members then restarted, and the charter let only four honest ones vote for a week.

**Cause.** So as not to push a gap out of the charters that were kept, a cohort with 32 of them got no term for a restart, a leaver or a returning member.

**Fix.** Since admitted-9 no number of terms pushes a gap out, so that exception is gone.

**Cost.** None.

**Test.** `TestOneMemberCannotKeepRestartedOnesFromVoting` in `internal/protocol/steward/ledger`.
