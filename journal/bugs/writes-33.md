# writes-33: Two liars could lure a write to a seq that honest members refuse, if those outbid it one after another

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test with random distances, 11 writes of 1,000 failed after 10 s. Each honest member had voted for another seq, and the farthest for the highest. Two liars showed a revoked writer's seq above 2⁶², and gave their permits for it.

**Cause.** [sim-8](sim-8.md) does without such a seq for three lost rounds. With the two liars, one honest member's bid ends a round, so the write learned of one bid in each and used them all up.

**Fix.** A round does not count if some member has outbid the write there for the first time. A write that loses four more races at the same members, and needs them, still goes by such a seq, since it cannot tell them from liars who would keep it below an honest member's. [writes-40](writes-40.md) narrows that, and [writes-43](writes-43.md) is what remains.

**Cost.** A write that needs the one member with such a seq, and that liars also outbid, takes one to three more rounds.

**Test.** `TestLiarsCannotLureAWriteThatHonestMembersOutbidInTurn` in `internal/protocol/client/quorum`.
