# sim-7: Two liars who trickled their answers held up a write of one piece for twelve seconds

Status: fixed.

**Found by.** The simulator's [contests](../contests.md).

**How it showed.** In a contest, once liars could send an answer slowly, a put of 8 KB had not ended after 10 s with only two liars against it.

**Cause.** The only piece went to one member. With no other to compare it with, the writer gave that member five seconds, and then gave the next liar as long.

**Fix.** Once a member is late and no piece has arrived anywhere, the piece goes to so many more at once that one of them is honest.

**Cost.** A writer whose first piece takes over five seconds may send it three times, and not twice.

**Test.** `TestLiarsWhoTrickleInTurnDelayASinglePieceOnlyOnce` in `internal/protocol/client/upload`.
