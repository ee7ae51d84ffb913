# writes-55: Two liars could still lure a write on a busy block, if the honest members were far away

Status: fixed.

**Found by.** A test of the fix of [writes-40](writes-40.md). Who made that test was not recorded.

**How it showed.** In random tests of [writes-40](writes-40.md). A write lost five or more races in a row at three or four honest members, most of them over 100 ms away. Two near liars showed a seq above 2⁶², and the write went there and ended as unknown.

**Cause.** That fix has a lost round go on listening, but only for as long as the near members suggest, which was 30 ms. So the distant ones were never heard to outbid the write.

**Fix.** Once a write has counted a round as one that liars may have cost it, such rounds listen for half a second more.

**Cost.** Such a round takes half a second longer if a member is silent. Writes to which nobody shows such a seq are unchanged.

**Test.** `TestLiarsCannotLureAWriteThatKeepsLosingRacesAtDistantMembers` in `internal/protocol/client/quorum`.
