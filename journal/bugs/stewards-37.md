# stewards-37: A lying proposer could have a block decided that no steward could fetch later

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A proposer added a field that nobody reads to its block, and the others decided it. A steward that had been away never got past that block, and so did not vote, while the others made no checkpoint.

**Cause.** Votes name the bytes that were proposed. CometBFT encodes an old block anew when it fetches it, and checks the votes against those bytes.

**Fix.** That of [stewards-36](stewards-36.md): a proposal that is not in the usual encoding is ignored.

**Cost.** If an earlier release has decided such a block, a steward that lacks it gets past it only with the next checkpoint.

**Test.** `TestAProposerCannotHaveABlockDecidedThatNobodyCanFetch` in `internal/steward/comet`.
