# stewards-60: One lying steward could hide which block a finding is about

Status: fixed.

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises.

**How it showed.** The peers that had reported a loss were gone, and a steward listed that finding without its name. `findings` then gave only the block's id, and whatever date the liar chose. The loss itself was still listed, and the verdict was `damaged`.

**Cause.** The survey counted the stewards for a finding's subject and flags, but took the rest from whichever had answered first.

**Fix.** The name, which proves itself, is taken from any steward that gives it. The date is judged like the stewards' other figures.

**Cost.** None.

**Test.** `TestOneStewardCannotHideTheNameOrChangeTheDateOfAFinding` in `internal/protocol/client/survey`.
