# stewards-29: A restored steward and a liar could fork the ledger out of the peers' hearing

Status: fixed. The fix below, and its tests, have since given way to that of [stewards-24](stewards-24.md).

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A steward that had lost its folder voted as soon as two others had answered. If one of those lied, and the other had been cut off, the three decided again blocks whose epochs every peer held, as long as no heartbeat reached the two honest ones first.

**Cause.** Only stewards that had all just started listened for the peers, and only for two heartbeats.

**Fix.** A steward that has forgotten its votes signs nothing until a quorum of the other stewards has answered, or over half of the live peers have shown it their highest epoch, and its ledger has that. It fetches the ledger meanwhile. The first form of the fix kept a start of all the stewards together from ending the wait of [stewards-23](stewards-23.md), since the others showed it its votes while it waited for the peers.

**Cost.** A restore while another steward is away takes a few seconds longer, and up to half a minute with the public timings. If half of the live peers are gone as well, it waits for them or for the absent steward; docs/operating.md gives the way out.

**Test.** `TestARestoredStewardAndALiarDecideNothingAgainOutOfThePeersHearing` and `TestStartingTogetherEndsTheWaitForADeadSteward` in `internal/steward/comet`, and `TestARestoredStewardVotesWithoutAnotherOnlyOnceThePeersHaveSpoken` and `TestFoundEndsTheWaitForPeersThatAreGone` in `internal/steward`.
