# reads-742: If members cannot take a proof from its reader, a fresh read can return an unsaved revision that the next does not

Status: open.

**Found by.** It is what [reads-741](reads-741.md) has left.

**How it showed.** In a test, a writer's proof reached one member, and the other six got it from no reader either. That member fell silent between two fresh reads. No saved write is missed, so P26 holds.

**Cause.** A read stays fresh if fewer than t members take its proof in time, and sends none to an overloaded cohort. A member can also show a proof that it has not synced, and lose it in a power failure.

**Fix.** We built a read that is unconfirmed unless t members have the proof. It passed this test, and we took it out. A reader cannot tell this case from a saved write of which one holder is down, while the two members who lack it can store nothing. Every read of such a block would be unconfirmed, and every strict one refused, with one member silent. That would break P19. A whole fix needs members to show a saved revision's certificate to readers.

**Cost.** None.

**Test.** `TestAFreshReadIsNoOlderThanOneThatCouldNotHandOnItsProof` in `internal/protocol/quorum`.
