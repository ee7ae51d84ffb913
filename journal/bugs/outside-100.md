# outside-100: A second gap, met just after the first had healed, could stay on the list of folders

Status: fixed. It is what [archive-84](archive-84.md) had left.

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises. It was found by reading.

**How it showed.** By reading, and then in a test. A read of the list was refused with a gap, the read without floors was confirmed and had none, and the third was refused with a gap again. That one healed before `add` wrote, and `ls` said for good that folders might be missing. No network of real processes has shown it.

**Cause.** The part took its gap from the third read, and its confirmation from the second. Together they look like a gap that was written off.

**Fix.** If the third read gives no answer, the part is unconfirmed, so the name goes to a supplement and no volume is marked.

**Cost.** None.

**Test.** `TestTwoGapsThatHealAroundAConfirmedReadLeaveNoMarkOnTheList` in `archive`.
