# outside-401: The test of a copy from a lost term fails on a busy machine

Status: fixed.

**Found by.** CI, and an independent study of its failures. Listed in Part 6.

**How it showed.** The rule that every proof verifies as anchored failed in 3 starved runs of 8.

**Cause.** The test took its backup before the stamps had come. If the term closed before that disk returned, its proofs were rightly unanchored.

**Fix.** The other six members are killed first, and the backup is taken once the last one serves stamped proofs. No rule is relaxed.

**Cost.** The test takes a few seconds more.

**Test.** `TestACopyThatReturnsFromALostTermIsReportedIfItClashes` in `e2e/outside`.
