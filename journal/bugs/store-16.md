# store-16: A writer's large unfinished writes hold up a handover for as long as they take to copy

Status: open. No fix has been built.

**How it showed.** In a test: 60 MiB of proposals that were never published, at a member on a line of 10 Mbit/s, made a handover take 51 s. A collection with no quota, or a large one, can leave any amount. The cohort saves no write meanwhile.

**Cause.** A member is ready only when it has every pending proposal with its bytes. The fix of [protocol-6](protocol-6.md) removed the round trips, and left the bytes.

**Fix.** None yet. To get ready without the bytes is unsafe ([store-3](store-3.md)). A limit on a collection's unfinished writes in each term must leave room for honest writers' blocks in flight, and a writer can leave that much at each member, so the handover would still take minutes. A cure would open the term block by block.

**Cost.** None.

**Test.** `TestOneWritersLargeProposalsCannotHoldUpAHandover` in `internal/protocol/cohort`, marked as expected to fail.

**Meanwhile.** Only a registered writer with a changed program can do this, and nothing is lost while the cohort waits; give every invitation a `--quota`, which bounds the wait.
