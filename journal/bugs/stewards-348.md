# stewards-348: The 65th grant was refused as a malformed encoding

Status: fixed.

**Found by.** An independent test of leads from reading the code, on the real programs. Listed as `leads/14`.

**How it showed.** `grant` exited with 2 and `malformed encoding: over a size limit`. That broke P81.

**Cause.** The client did not know of the limit, and sent a record that no steward could decode.

**Fix.** `Grant` returns `ErrBadInput`, which names the limit and the remedy.

**Cost.** None.

**Test.** `TestAGrantBeyondTheLimitSaysSo` in `internal/steward`.
