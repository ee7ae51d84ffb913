# stewards-34: A round never ended if a restarted steward was sent back its own prevote

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** One steward was dead. Another had prevoted, and came back without its log. It had all three prevotes, never precommitted, and the ledger stood for good. That also spoiled about one in ten starts of all the stewards together after [stewards-23](stewards-23.md).

**Cause.** CometBFT counts the prevotes only when one more arrives after its own step. Usually that is its own, but not if it has been sent that already, or may not sign it again.

**Fix.** A steward that has stood for four timeouts with a quorum of prevotes precommits to no block, which is always safe.

**Cost.** None.

**Test.** `TestAStewardThatIsSentBackItsOwnPrevoteGoesOn` in `internal/steward/comet`.
