# outside-6: A write to a cohort that had long been full always said that its outcome was unknown

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** With three members full, every plain write gave exit code 6, or HTTP 504.

**Cause.** Full members gave permits and took drafts, and a writer that had once had a permit did not ask again. So the proposal was always signed and sent.

**Fix.** That of outside-1: a full member says so before anything is signed.

**Cost.** None beyond that of outside-1.

**Test.** `TestAWriteToACohortThatHasLongBeenFullIsRejected` in `e2e/outside`.
