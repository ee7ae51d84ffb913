# reads-466: During a long handover, a read of a deleted block is refused after 3 s, whatever `--timeout` says

Status: fixed. Listed as `disks/7`.

**Found by.** An independent test of disks and leavers, on the real programs.

**How it showed.** `get` exited with 4, while `get --strict` waited and exited with 3. That breaks P19 and P82.

**Cause.** An unconfirmed tombstone was final after 2 s. A handover can wait out a lease of 25 s.

**Fix.** That limit is gone. The read goes on for as long as one of a name that was never written does. A log and `ls --blocks` can use an unconfirmed tombstone, so they do not wait. `TestAReadOfADeletedBlockWaitsOutAShortHandover` expected the limit, and now expects the read to end exactly with its call if no term opens.

**Cost.** With the stewards down, a read of a deleted block was refused after 10 s or its `--timeout`, until [reads-891](reads-891.md) brought back the 2 s.

**Test.** `TestAReadOfADeletedBlockWaitsForAHandoverAsLongAsItsCallerAllows` and `TestTheLogOfADeletedBlockIsListedWhileNoTermIsOpen` in `internal/protocol/client/quorum`.
