# stewards-7202: `gc` frees nothing after clocks that were ahead are put right

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** A network was founded with clocks a year ahead, which were then put right. Every `gc` exited with 0, freed nothing, and named a time that kept moving. That breaks P74 and P99.

**Cause.** Stamps carry the ledger's date, which never goes back. The client compared them with its own clock.

**Fix.** The client [allows for the date's lead](../leaps.md#a-clients-clock) over its clock.

**Cost.** While the date is ahead it runs at half speed, so an order waits twice the retention, and `next` is early. `--since` picks every order of that time.

**Test.** `TestAClientWhoseClockIsBehindTheLedgerFindsOrdersDue` in `internal/protocol/common/retention`; `TestNoStewardAloneMovesTheDateAhead` in `internal/protocol/common/council`.
