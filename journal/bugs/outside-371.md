# outside-371: A gateway's 500 showed the path of its home to anyone

Status: fixed. Listed as `leads/13`.

**Found by.** An independent test of the gateway, on the real programs.

**How it showed.** With `floors` removed, a `GET` gave the full path of that file.

**Cause.** Every error's text was sent as it was.

**Fix.** A fault of the gateway's own is only logged, and the reply says so.

**Cost.** None.

**Test.** `TestAFaultInTheHomeIsLoggedAndNotShown` in `gateway`.
