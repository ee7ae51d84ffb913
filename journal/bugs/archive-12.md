# archive-12: The commands and the gateway called an older revision fresh

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** `get --revision OLD --strict` exited with 0, and the gateway sent `Lanternpost-Fresh: true`.

**Cause.** It is that of [protocol-11](protocol-11.md).

**Fix.** It is that of protocol-11.

**Cost.** None beyond that of protocol-11.

**Test.** `TestAnOlderRevisionIsNeitherFreshNorStrict` in `e2e/outside`.
