# outside-453: The dashboard showed the path of a gateway's home to anyone

Status: fixed.

**Found by.** An independent test of the fix of outside-371, on the real programs.

**How it showed.** With `floors` removed, the page of a block gave the full path of that file.

**Cause.** That page showed every error's text.

**Fix.** It answers a fault in the home with 500, and names no file.

**Cost.** The page does not log the cause. Any other read at the gateway does.

**Test.** `TestAFaultInTheHomeIsNotShown` in `dashboard`.
