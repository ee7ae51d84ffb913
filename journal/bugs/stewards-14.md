# stewards-14: A lying steward could make an honest one's fold of stamps fail

Status: fixed.

**Found by.** The review from outside of `b1b6fac`, among its unnumbered notes.

**How it showed.** By reading. The liar copies the transaction into its own bundle first, or follows it with 1,025 roots of its own. The peers of that fold then get no stamps.

**Cause.** The steward gave up when its transaction was refused as a repeat, and looked for its root among the last 1,024 of anyone's.

**Fix.** It watches the blocks for the one root that it has sent, and goes by that alone.

**Cost.** None.

**Test.** `TestALyingStewardCannotMakeAnothersFoldFail` in `internal/steward`.
