# writes-19: After one member's restart, two liars and a revoked writer could put any block in doubt

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test. All five honest members handed over at once, and one of them had restarted. Two liars listed a forgery, and one of them never finished. The forgery was carried over unvouched, so conditional writes to its block would have been refused until it was written without a condition.

**Cause.** A member that has restarted counts only once all the others have had their chance. A handover stopped waiting for members that could settle a doubt up to three seconds before that.

**Fix.** It carries over what f or fewer members have only once the members that have restarted count too.

**Cost.** A handover that has a doubt and a member that stalls may take three seconds longer.

**Test.** `TestARestartDoesNotLetLiarsPutABlockInDoubt` in `internal/protocol/peer/cohort`.
