# archive-7103: an abort that raced a completion got 503

Status: fixed.

**Found by.** A test of the fix [archive-6307](archive-6307.md) on real processes.

**How it showed.** It did so in 2 of 315 races, with no fault.

**Cause.** Both close the upload with a conditional write. The completion's delete then overtook the abort's write, whose outcome was unknown.

**Fix.** To close an upload and to fence its object may both be done twice, so an unknown outcome gets one more look.

**Cost.** An abort whose write times out can take twice as long to fail.

**Test.** `TestAnUnknownOutcomeGetsOneMoreLook` tests the retry alone. The race itself is not forced. On real processes, 869 races then had no 503.
