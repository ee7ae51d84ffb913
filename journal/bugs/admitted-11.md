# admitted-11: A member that was silent for half a minute lacked what it missed until its next turn

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** This is the same bug as [faults-4](faults-4.md).

**Cause.** See there.

**Fix.** See there.

**Cost.** See there.

**Test.** `TestWithThePublicTimersAPeerThatWasBrieflySilentCatchesUp` in `e2e/outside`, and `TestAMemberThatHasMissedWritesCatchesUpBeforeItsTurn` in `internal/protocol/peer/repair`.
