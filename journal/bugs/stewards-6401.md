# stewards-6401: After an outage of the stewards, an added recovery key works early, and nobody is warned

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** With a retention of 60 s, a key erased a revision 30 s after it was added, and could no longer be withdrawn. The owner's monitor had exited with 0.

**Cause.** The key's date was set from the ledger's while that was held back, as in [stewards-6400](stewards-6400.md). The warning compared it with the user's clock.

**Fix.** From level 8 a key works only once the ledger has run for the retention, and has issued the entry again without a date. Until then clients say that it waits. Below level 8 the rule is released, so stewards hand in no such key while the date is behind.

**Cost.** Below level 8 `recovery add` is refused for up to 7 days after an outage of over 42 hours. A steward that lies, or runs `73da3cd6`, can still hand a key in there. From level 8 `recovery` no longer shows since when a working key has worked.

**Test.** `TestNoOutageShortensTheWaitOfARecoveryKeyOrAnOrder`, `TestBelowLevel8NoRecoveryKeyIsHandedInWhileTheDateIsBehind` and `TestTheRiseToLevel8RestartsTheWaitsThatALeapHasCutAndStopsNoKey` in `internal/protocol/steward/ledger`.
