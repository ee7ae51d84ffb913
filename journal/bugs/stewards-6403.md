# stewards-6403: A steward signs the epochs of a replay before it knows that its rules are the ledger's

Status: fixed.

**Found by.** Reading the code.

**How it showed.** It was not seen on real processes. Stewards that all ran a program with other rules could have gathered a quorum on a second epoch of one number, and each dropped the quorum that it had on the first.

**Cause.** An epoch was signed as its block was applied, and a difference shows only in a later block.

**Fix.** The epochs of a replay are signed once all of it has had the outcomes on record. Until then no signed epoch is pruned either.

**Cost.** None was measured.

**Test.** `TestNoEpochOfAReplayIsSignedBeforeItIsChecked` in `internal/steward`.
