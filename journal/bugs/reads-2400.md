# reads-2400: A busy cohort's fork could be read with no mark

Status: fixed.

**Found by.** The first run of [the test of every state through every way out](../marks.md#the-test), whose hundred calls at once overloaded its members.

**How it showed.** WebDAV answered a plain 404 for a folder whose tombstone was forked, though every member's head said so. That broke P80.

**Cause.** A read called a revision forked only if it had the proof of the other side. It asked for that, and went on without it if the answer was late or busy.

**Fix.** The tally also calls it forked if more than f members say that it is, or name another hash at its number. One of those is honest.

**Cost.** None. A fork that only f or fewer members know of is still marked only if its proof comes in time, or one liar could put a caveat on any read.

**Test.** `TestTheTallyAgreesWithANaiveModelInWhateverOrderTheEvidenceComes` in `tally`.
