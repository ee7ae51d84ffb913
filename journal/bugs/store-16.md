# store-16: A writer's large unfinished writes hold up a handover for as long as they take to copy

Status: open. One fix was built, and undone because it shut out honest writers.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test: 60 MiB of proposals that were never published, at a member on a line of 10 Mbit/s, made a handover take 51 s. A collection with no quota, or a large one, can leave any amount. The cohort saves no write meanwhile.

**Cause.** A member is ready only when it has every pending proposal with its bytes. The fix of [protocol-6](protocol-6.md) removed the round trips, and left the bytes.

**Fix.** None yet. To get ready without the bytes is unsafe ([store-3](store-3.md)). An independent review built a limit of 32 MiB on what a collection may have pending in a seat, beyond which a writer was told that the member is busy. The marked tests of this bug and of store-3 then passed, but `TestHonestUploadsAreNotShutOutByUnfinishedWrites` failed in two ways. Nothing ever drops an unfinished write, so two uploads that were cut off shut their collection for good. And four uploads at once filled each member with different proposals, so that none got enough votes. A higher limit only puts that off, and a writer can leave that much at each member. A cure would let a member serve the blocks that have nothing left to copy, before it is ready. That was not built: repair and moves take a member's vote or open term to mean that it has everything, and the stewards would still open a gap once the copying had outlasted their patience.

**Cost.** None.

**Test.** `TestOneWritersLargeProposalsCannotHoldUpAHandover` in `internal/protocol/peer/cohort`, marked as expected to fail.

**Meanwhile.** Only a registered writer with a changed program can do this, and nothing is lost while the cohort waits; the collection's quota bounds the wait.
