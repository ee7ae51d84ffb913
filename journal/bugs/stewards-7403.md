# stewards-7403: Balancing counts stand-ins as holders

Status: open.

**Found by.** A test on real processes.

**How it showed.** Two members slept, and four larger peers joined. Two of the five holders lost their seats, so three members had the bytes, and the stand-ins still fetched nothing.

**Cause.** `keepsUp` counts only the members that say that they are copying, which a stand-in never does. And `dependable` takes a newcomer for a holder at once, so `fill` does not have the stand-ins fetch.

**Fix.** None has been built. The test passes if `keepsUp` counts bare seats too. That was tried on this test alone, and it would need a level of its own.

**Test.** `TestBalancingLeavesEnoughMembersWhoHaveTheBytesWhileOthersSleep` in `internal/protocol/steward/ledger`.
