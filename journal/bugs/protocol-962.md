# protocol-962: With an old genesis file, `verify` passed a proof whose two bridges contradicted each other

Status: fixed. It was a part of [protocol-490](protocol-490.md).

**Found by.** An independent check of the argument that no fix of that exists.

**How it showed.** With a genesis file from before a change of stewards, any bit of either bridge could be flipped, and `verify` exited with 0. That broke P45.

**Cause.** A bridge was held only against the history in a succession.

**Fix.** A council leaves one history, so the bridges of a charter and a stamp from the same council must lead to the same hash. `verify` and the reading room call a file altered if they do not. That needs no succession, and refuses no file that a current genesis passes.

**Cost.** None.

**Test.** `TestBridgesThatDoNotMeetShowAnAlteredFileToAnOldGenesis` in `proof`, and `TestProofsStayAnchoredAfterEveryStewardIsReplacedAndTheRetiredCannotForge` in `cmd/lanternpost`.
