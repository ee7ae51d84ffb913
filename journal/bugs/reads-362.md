# reads-362: `ls --blocks` passed a revision that `get` called unanchored

Status: fixed. Listed as `anchors/4`.

**Found by.** An independent test of anchoring, on the real programs.

**How it showed.** A proof arrived after its term had closed. Until the members had their late stamps, it was listed with no mark and exit code 0.

**Cause.** Members listed only their stores' bit, and not what their horizon showed. The client believed that bit.

**Fix.** A member also marks an entry that has no stamp and whose term is closed. The client takes marks for hints, and reads the block for its verdict.

**Cost.** One read for each such block. Members that run `df229703` give no such hint.

**Test.** `TestEveryAnswerThatRestsOnAnUnanchoredRevisionSaysSo` in `cmd/lanternpost`, and `TestOnlyAReadCallsAListedRevisionUnanchored` in `catalogue`.
