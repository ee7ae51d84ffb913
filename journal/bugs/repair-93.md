# repair-93: A slow liar could set the pace of inheriting

Status: fixed.

**Found by.** An independent review of the fix of [repair-20](repair-20.md).

**How it showed.** In a test of the fix for [repair-20](repair-20.md). Each honest holder was busy once. A liar was then asked for all 49 other proposals, and took as long as it dared. Former members might have dropped theirs before such a pass ended.

**Cause.** A holder that had failed once came last for the rest of the pass, however slow the others were.

**Fix.** Holders are asked by the time that they have taken so far, and by nothing else.

**Cost.** A holder that has died is tried again whenever the others have taken as long as its timeouts.

**Test.** `TestASlowLiarCannotHoldUpInheriting` in `internal/protocol/peer/repair`.
