# writes-804: A write that had its votes before a `revoke` could be saved after it

Status: fixed.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** A writer lost its line between its votes and its publication. `revoke` exited with 0, and 8 s later a strict read gave the old bytes. The writer then woke, its `put` exited with 0, and its bytes were the newest. That breaks P24.

**Cause.** A revocation stops permits and votes. A proof is good for ever, and members take it from anybody.

**Fix.** `revoke` [settles the key's writes](../revocation.md#settling-what-had-begun) before it exits with 0. These were weighed before:

- *Members refuse a revoked key's proofs.* A proof does not say when it was published. A member that is offered one by a lone holder cannot tell a revision that was saved before the revocation from one that was held back: the writer is told "saved" before anybody has a stamp or keeps the certificate. So it would turn away last copies, as the fix for [store-19](store-19.md) did in [repair-50](repair-50.md).
- *Members keep the proof, and do not acknowledge it.* Reads return the highest proof, so the bytes would still be the newest. Only the writer's exit code would change.
- *The writer asks for a permit again before it publishes.* It can sleep right after that. And t members have the proposal pending, so the next conditional write finishes it anyway: it cannot rule out that the proof has been shown to a reader.

**A second look** found two holes in that argument, which shows only that these three fail.

The first is that members could refuse such a proof from clients alone, and still take it in repair. That turns away no last copy, and it was built: a member refused a `Publish` of a proof that was new to it, if its writer was forbidden. The marked test passed, and the change was taken out for these reasons:

- Readers send `Publish` too, and a member cannot tell one from the writer. A proof that had reached one member before the revocation was read as fresh, could not be written back, and was missing from the next strict read. That is a wrong answer.
- So do conditional writes, before they report a conflict. Over a revision that five members had saved before the revocation, with two of the five down, such a write was refused.
- The late bytes still became the newest at the owner's next conditional write, which finished the pending proposal.

The second is that `revoke` need not prevent the write. It could settle it before it exits: once t members of every cohort refuse the key, list the key's pending proposals, and finish each that may have been proven, as a conditional write does. A proof that was held back would then lie beneath a saved revision, and nothing would be lost.
That is the fix.

**Cost.** `revoke` lists the collection, and exits with 6 wherever a proposal is [in doubt](writes-5.md) or the quota has no room to finish it.

**Test.** `TestNoWriteOfARevokedKeyBecomesTheNewestLater` in `e2e`, and `TestAWriteThatWasProvenBeforeItsRevocationIsNotSavedAfterIt` in `internal/protocol/client/quorum`. `TestAFreshReadOfARevokedWritersRevisionIsNotTakenBack` and `TestAWriteThatWasSavedBeforeItsRevocationCanBeBuiltOn` fail with the fix that was taken out.
