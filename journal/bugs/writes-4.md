# writes-4: A revoked writer and a liar can still write at the end of the term in which the writer was revoked

Status: open. Going by the epoch of the revocation closed ordinary later terms, and cannot close this one.

**How it showed.** One member lists a revoked writer's proposals, and two others are dead when the term is handed over. The proposals are carried over, and a conditional write finishes them. Within f, the same can happen to a block on which that writer left an unfinished write at one or two honest members.

**Cause.** Nothing in a signature says when it was made. To the new member, this is just like one honest voter, two dead ones and two liars who hide their votes, and then the proposal may have been proven and read.

**Fix.** None is known that keeps conditional writes right: to drop the proposal would let a condition hold falsely in the second case. Ordinary later terms are closed (admitted-2). [The decision](../revocation.md) has the argument. An independent review agrees that no rule can tell the two apart by what a handover is shown. A revocation that began a new term in every cohort would leave no time to forge in, but any owner could then set off thousands of handovers; that was not tried.

The same can happen in a later term in two ways, both with over f members out or lying. Any change to the collection, even an unrelated grant, makes its term count as that of the revocation, since the registry keeps only the last. And a term that too few honest members had wholly taken over cannot speak for earlier ones.

**Cost.** None.

**Test.** `TestARevokedWriterCannotWriteInTheTermOfItsRevocation` in `internal/protocol/cohort`.

**Meanwhile.** If you revoke a writer that may have a peer's help, look at `log` when a conditional write conflicts unexpectedly; your own revisions are still there.
