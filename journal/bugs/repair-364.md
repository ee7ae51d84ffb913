# repair-364: Proofs stayed marked as unanchored after they had got their bridges

Status: fixed. Listed as `anchors/7`.

**Found by.** An independent test of anchoring, on the real programs.

**How it showed.** Members took copies from a holder that had missed a change of stewards, and then fetched the bridges. The findings stayed open, and `ls --blocks` exited with 4.

**Cause.** The mark was set when a proof was stored, and never judged again. An unstamped proof with that mark was never stamped either. A listing took a member with a stale mark for a liar.

**Fix.** The review of the index verifies each marked proof again, after every start and after new bridges. A difference in marks no longer sets a list aside.

**Cost.** One paced pass over the index for each batch of bridges.

**Test.** `TestAProofIsJudgedAgainOnceItHasItsBridges` in `repair`, and `TestOnlyAReadCallsAListedRevisionUnanchored` in `catalogue`.
