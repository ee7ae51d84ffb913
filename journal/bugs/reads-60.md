# reads-60: One member that had missed a prune made a read by number return the pruned bytes

Status: fixed.

**Found by.** A trial of the promises, on the real programs.

**How it showed.** One member's disk took no writes. `prune` succeeded and `log` no longer listed the revisions, but `get --revision` returned one of them in 43 reads of 43.

**Cause.** A read of a named revision took any valid proof with its bytes. The members that had pruned it said only that they lacked it, and that must not outweigh a lone holder. [outside-13](outside-13.md) had mended only the log.

**Fix.** If fewer than t members say that they have the revision, the client asks those who say that they lack it for the block's order to prune. If one shows a proven order that has pruned the revision, it is absent. The request is one that peers already answer.

**Cost.** Such a read takes one more round trip. A member that says that it lacks the revision and then keeps silent can add half a second, or a few round trips, unless t others have it. The copy is still returned if no order comes in that time, as when its holders are cut off or too busy, since peers answer this request after reads. So it is to a caller that has set `AnyHolder`, if the copy comes first.

**Test.** `TestAPrunedRevisionIsNotReadFromMembersThatHaveKeptIt` and `TestOnlyAnOrderThatPrunesARevisionOutweighsItsLoneHolder` in `internal/protocol/client/quorum`.
