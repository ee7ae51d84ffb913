# verdict-370: After a large loss was mended, `findings` still called some revisions lost

Status: fixed. Listed as `liars/3`.

**Found by.** An independent test with liars and large losses, on the real programs.

**How it showed.** 1,300 revisions were lost, a member was replaced, and the bytes were written again. About 30 findings stayed open.

**Cause.** The newcomer alleged losses that nobody seconded, and then let them make way in its own book. The stewards reminded members only of confirmed losses.

**Fix.** They also remind each peer of its own open allegations, which it ends as it would have. Others are not told, since their word would first confirm the loss. No rule of the ledger changes.

**Cost.** An allegation still stays open if the peer that made it has lost its seat.

**Test.** `TestAPeerIsRemindedOfItsOwnAllegationsUntilItEndsThem` in `ledger`.
