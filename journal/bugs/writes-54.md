# writes-54: Two liars could still hold up a large write for half a minute

Status: fixed.

**Found by.** A test of the fix of [sim-25](sim-25.md). Who made that test was not recorded.

**How it showed.** In random tests of [sim-25](sim-25.md), which had not brought it. One liar said that its fellows gave it nothing, and so a fast writer sent it every piece. It took just under two seconds over each. The other withheld its share, and the honest members waited for the copies that were last in the first liar's line.

**Cause.** [sim-20](sim-20.md) gave a member one allowance for its share of the first copy. But each receipt of a further copy still started its clock again.

**Fix.** A receipt does that only while more members are awaited than a quorum can do without, which is when the writer's own line may be the cause.

**Cost.** An honest member that is far slower than the rest to take further copies is passed over sooner. In tests with busy and slow members, the pieces sent and the time taken were unchanged.

**Test.** `TestALiarThatPleadsCannotTakeItsTimeOverEveryPiece` in `internal/protocol/client/upload`.
