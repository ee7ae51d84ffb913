# writes-43: Two liars can lure a write that keeps losing races at one or two members

Status: open. [writes-33](writes-33.md) and [writes-40](writes-40.md) have narrowed it. No count of rounds can close it.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. A rival got ahead of a write at the same honest member in round after round, and at no other. Two liars showed a revoked writer's seq above 2⁶², and gave their permits for it. The write went there, where one honest member did not take it yet, and ended as unknown after 10 s. Nothing is lost and no answer is wrong, but without the liars it would have been saved.

**Cause.** The write sees the same in two histories. In this one, it should stay low until the rival stops. In the other, the two who show the high seq are honest and have voted for it, and the member that outbids and the one that gives no permit are the liars. There it must go high, or fail. Any rule that goes high after some number of rounds is lured by a rival that lasts for that many, and a write cannot go back below what it has signed.

**Fix.** None yet. It would take a change of protocol, by which a member takes a seq that t others have signed that they would take.

**Cost.** None.

**Test.** `TestLiarsCannotLureAWriteThatKeepsLosingRacesAtOneMember` in `internal/protocol/client/quorum`.

**Meanwhile.** If two members of a cohort lie with a present or former writer's help, a write that loses five races in a row at the same one or two members can end with an unknown outcome (exit code 6); read the block, and write it again.
