# stewards-36: One lying proposer could halt an honest steward for good, and so stop the ledger

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A proposer had a block decided by two others, and sent the third a twin of it, with another round in its commit. That steward's consensus halted. Its log held the twin, so each start would halt it again. The liar cast no more votes, and no block was agreed.

**Cause.** A block's hash covers neither its encoding nor the height, round and block of the commit in it. CometBFT takes a block with the hash that a quorum has voted for to be the quorum's block, and panics when that one is invalid or has other bytes.

**Fix.** A steward ignores a proposed block unless it is in the usual encoding and its commit verifies. Only one block with a given hash passes that. It then fetches the decided one from the others.

**Cost.** Each block is encoded, and its commit checked, once more. CometBFT offers no way in between decoding a block and acting on it but a line that it logs, so the check hangs on that line. The test fails if a later version rewords it.

**Test.** `TestAProposerCannotHaltAStewardWithATwinOfItsBlock` in `internal/steward/comet`.
