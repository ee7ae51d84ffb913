# writes-804: A write that had its votes before a `revoke` can be saved after it

Status: open. No fix was built, since one would lose saved revisions.

**Found by.** An independent test of the clients, on the real programs.

**How it showed.** A writer lost its line between its votes and its publication. `revoke` exited with 0, and 8 s later a strict read gave the old bytes. The writer then woke, its `put` exited with 0, and its bytes were the newest. That breaks P24.

**Cause.** A revocation stops permits and votes. A proof is good for ever, and members take it from anybody.

**Fix.** None. These were weighed:

- *Members refuse a revoked key's proofs.* A proof does not say when it was published. A member that is offered one by a lone holder cannot tell a revision that was saved before the revocation from one that was held back: the writer is told "saved" before anybody has a stamp or keeps the certificate. So it would turn away last copies, as the fix for [store-19](store-19.md) did in [repair-50](repair-50.md).
- *Members keep the proof, and do not acknowledge it.* Reads return the highest proof, so the bytes would still be the newest. Only the writer's exit code would change.
- *The writer asks for a permit again before it publishes.* It can sleep right after that. And t members have the proposal pending, so the next conditional write finishes it anyway: it cannot rule out that the proof has been shown to a reader.

The comment on `Revoke` now says what it ensures. Writing the block again puts a higher revision above the late one.

**Cost.** None.

**Test.** `TestAWriteThatWasProvenBeforeItsRevocationIsNotSavedAfterIt` in `internal/protocol/quorum`, which is marked as expected to fail.
