# reads-741: A fresh read could return a revision that the next fresh read did not

Status: fixed.

**Found by.** A reading of the documents, which admitted it.

**How it showed.** In a test, a writer's proof reached one member. A fresh read returned it, that member fell silent, and another client's fresh read returned the revision before.

**Cause.** A read handed the proof to the other members only after it had returned, if its program still ran.

**Fix.** If fewer than t members show the revision, the read first sends the proof to the others, and waits until t have it, for up to half a second or a few round trips. [reads-742](reads-742.md) was what that left.

**Cost.** A read that crosses a write, or meets members who lag or deny, can take one more round trip and a sync.

**Test.** `TestAFreshReadIsNoOlderThanTheOneBefore` in `internal/protocol/client/quorum`.
