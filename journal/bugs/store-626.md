# store-626: With three slow disks in a cohort, writes failed while `status` mostly said `ok`

Status: fixed.

**Found by.** An independent, recorded check of the promises. `df229703` has it too.

**How it showed.** Each sync of three members took 8 s. Every `put` exited with 6, and `status` said `ok` 44 times of 70. That broke P75.

**Cause.** A disk was slow only during a call that had taken 5 s, and sound again as soon as that ended.

**Fix.** It is also slow while two or more long calls have taken over 5 of the last 32 seconds. An independent test found that this hid failed reads from `findings`, so slowness no longer hides a fault.

**Cost.** The verdict can take half a minute to be `ok` again. Slow members still keep their seats, since moving seats would load a busy disk further, so three of them stop a cohort's writes until their operators act.

**Test.** `TestADiskWhoseCallsAreAllLongIsSlowBetweenThemToo` in `internal/storage/store`.
