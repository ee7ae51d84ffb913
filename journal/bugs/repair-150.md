# repair-150: A former member deleted the last bytes of a saved revision, if it had the proof of a later one

Status: fixed. It is the part of [repair-6](repair-6.md) that its fix missed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test with the public timers. A voter missed the proof of a revision, got that of the next, and lost its seat. The cohort had both proofs, and lacked the bytes of the first. One member was down, or the voter was cut off, so the later revision was not released as the grace ended. Ten minutes later the voter deleted the last bytes, and it had asked nobody about them.

**Cause.** A release asked the cohort about a block's proposals only if one of them was above the block's newest proof. The others expired by the clock, ten minutes after the grace.

**Fix.** No proposal expires at a peer any more, and a release asks about every stray proposal, superseded or not. So each is adopted if a member has its proof, and otherwise goes only when t open members and every awaited one say that they have none. The store's own expiry is now used only where no repairer is attached, which is in tests.

**Cost.** A sweep makes one survey for every 512 lost races. A former member keeps them for as long as it cannot reach an open and complete term. Otherwise they go in the same sweep as their block's revisions, which is one sweep sooner than before.

**Test.** `TestAFormerMemberDoesNotDeleteTheLastBytesOfASupersededRevision` in `internal/protocol/peer/repair`. `TestSupersededProposalsExpireOnlyAfterASeatAndItsGrace` now runs the release beside upkeep, with the same limits, and checks that the revision above the proposal is one that cannot be released.
