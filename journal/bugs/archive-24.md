# archive-24: `move` anchored an unanchored revision in silence

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A backdated revision came out anchored and signed by the owner, and nothing was reported.

**Cause.** The move never looked at a proof's verdict.

**Fix.** It names each unanchored revision, and moves that block only with `--accept-unanchored`. Of several proofs of one revision it goes by one that is anchored.

**Cost.** Revisions that had no stamp when the stewards were lost need the flag once their charter has expired.

**Test.** `TestAMoveDoesNotAnchorAnUnanchoredRevisionInSilence` in `e2e`.
