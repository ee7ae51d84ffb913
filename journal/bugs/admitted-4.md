# admitted-4: `where` on a slow line said that nobody held a healthy block

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** On a line of 1 Mbit/s, `where` for a block of 1 MiB took five minutes and saw no holder.

**Cause.** Seven copies need a minute on that line, and a member dropped a reply after 30 s though it was being collected. The reply that it made next differed, so the caller began again.

**Fix.** A reply is kept for 30 s beyond the time that the part which has been sent takes at the slowest rate that counts as moving. `where` waits as long as such a line needs. One copy could still be crowded out by the other six, so if any took long, the members that seemed silent are asked again.

**Cost.** A caller that keeps collecting can have a reply of 1 MiB kept for nine minutes. It is still dropped when memory is short.

**Test.** `TestWhereOnSeveralSlowLinesSeesEveryCopy` in `e2e/outside`, as root, and `TestWhereAsksAgainForACopyThatTheOthersCrowdedOut` in `internal/protocol/client/survey`.
