# outside-1072: Under `up`, a steward restored from before a replacement exited if the successor was lost

Status: fixed.

**Found by.** An independent test of the fix of [outside-913](outside-913.md). It was a lead, which the real programs bore out.

**How it showed.** One steward of four had been replaced, and then lost its folder. Another came back from a backup older than the replacement, and exited with 2. That left no quorum, so the network took no writes.

**Cause.** `up` gave it `--without` with the successor's id. A steward refuses an id that its genesis file does not have, as mistyped.

**Fix.** If any steward is lost, `up` starts one that knows of fewer changes of council, or has no genesis file, with the genesis file of the steward that knows of most. The changes are signed, so it checks them itself.

**Cost.** None.

**Test.** `TestABackupFromBeforeAReplacementIsToldOfTheSuccessorThatIsLost` and `TestAStewardWithNoGenesisIsToldOfTheSuccessorThatIsLost` in `internal/app/localnet`.
