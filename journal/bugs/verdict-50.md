# verdict-50: Members reported different clashes, or none, by the order in which a history came back

Status: fixed.

**Found by.** A test of the fix of [sim-12](sim-12.md). Who made that test was not recorded.

**How it showed.** In a test of the fix of [sim-12](sim-12.md). An owner had put a lost block back as it last was, and then its whole history returned. A member that got the newest revision first reported nothing. Any other reported a clash of whichever revision it had got just before, and told the owner to read and choose one that had been superseded long ago.

**Cause.** A newer revision that came back withdrew the clashes of older ones only if it clashed itself. Since sim-12 each of those is a finding of its own.

**Fix.** It withdraws them whether or not its bytes differ from the later revision's.

**Cost.** None. A clash that was filed before the newer revision came back stays in the ledger.

**Test.** `TestAHistoryThatEndsInWhatWasPutBackIsNoClashInAnyOrder` in `internal/protocol/peer/repair`.
