# stewards-7203: Below level 8, an old or lying steward can hand in a recovery key that works early

Status: open.

**Found by.** Reading the code.

**How it showed.** The date is held back after a long outage. A key that is added a second before the hold ends works two seconds later, and can no longer be withdrawn. It takes the owner's key, and a collection that has no recovery key.

**Cause.** The ledger of level 7 accepts the addition, and counts the leap as waiting. Only an honest steward of this release [puts it off](../leaps.md#below-level-8).

**Fix.** None is possible at level 7, whose rules are released. Level 8 has no such bug, so upgrade the stewards and raise the level.

**Test.** `TestBelowLevel8NoStewardCanHandInARecoveryKeyThatWorksEarly` in `internal/protocol/steward/ledger`, marked as expected to fail.
