# handover-3: Liars of two earlier terms added up to "more than f members"

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A term took over from two, each with two liars. Three liars in all listed a revoked writer's forgery, and it was carried over.

**Cause.** Witnesses were counted among the members of all those terms together, but f holds for each term alone.

**Fix.** They are counted by seat, within one term.

**Cost.** None.

**Test.** `TestLiarsOfTwoTermsDoNotAddUpToWitnessesForARevokedWriter` in `internal/protocol/peer/cohort`.
