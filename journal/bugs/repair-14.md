# repair-14: Audits never asked for any but the 16 oldest revisions of a block

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A member that lacked 84% of its seat, and every newest revision, was not reported in an hour.

**Cause.** The draw took 16 entries from the start of a block, oldest first.

**Fix.** An audit draws a block, and then either its newest revision or any one of them all, with equal chances. It passes over a revision that came in the last 3 s, which an honest neighbour may still be getting.

**Cost.** A peer remembers when its last 4,096 proofs came.

**Test.** `TestAMemberThatDeniesTheNewestRevisionsOfALongHistoryIsReported` and `TestAuditsReachEveryRevisionAndTheNewestMostOften` in `internal/protocol/peer/repair`.
