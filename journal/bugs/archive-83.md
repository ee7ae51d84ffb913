# archive-83: A steward's vote gave up on a slow ledger long before its timeout

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** With one steward of four stopped and the others paused now and then, `pardon --timeout 1m` in `TestStewardsEvictAndPardonAPeerAndItHoldsSeatsAgain` exited with 6, well within its minute. The stewards' logs show that the vote counted.

**Cause.** After handing a vote in, the command looked for its effect for five seconds, whatever its timeout, and then took the vote back.

**Fix.** It goes on looking for as long as its timeout leaves time to take the vote back.

**Cost.** With a long `--timeout`, a vote that the ledger never applies takes most of that time to fail.

**Test.** `TestAVoteWaitsForASlowLedgerUntilItIsTimeToTakeItBack` in `internal/protocol/common/council`.
