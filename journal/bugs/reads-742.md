# reads-742: If members could not take a proof from its reader, a fresh read could return an unsaved revision that the next did not

Status: fixed.

**Found by.** It is what [reads-741](reads-741.md) has left.

**How it showed.** In a test, a writer's proof reached one member, and the other six got it from no reader either. That member fell silent between two fresh reads. No saved write is missed, so P26 holds.

**Cause.** A read stayed fresh if fewer than t members took its proof in time, and sent none to an overloaded cohort. A member could also show a proof that it had not synced, and lose it in a power failure. Once [superseded proposals expired](../expiry.md), such a revision could lose its bytes too.

**Fix.** [A read is fresh only if its revision lasts](../settling.md): t members have synced the proof, or one shows the certificate. An earlier fix had no certificate, and was taken out. It could not tell this case from a saved write of which one holder is down, while the two members who lack it can store nothing, and so it broke P19.

**Cost.** A read that crosses a write takes one more round trip and a sync, now also in an overloaded cohort.

**Test.** `TestAFreshReadIsNoOlderThanOneThatCouldNotHandOnItsProof`, `TestWhatAFreshReadHasReturnedOutlastsAPowerCut` and `TestACertificateMakesAReadFreshThoughItsProofCannotBeHandedOn` in `internal/protocol/client/quorum`.
