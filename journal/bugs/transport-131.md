# transport-131: The first moment of a flood can evict an honest reader, and get it refused

Status: open. No fix was tried, for want of time.

**How it showed.** With the fix of [transport-130](transport-130.md), three copies of `TestStrangersHoldNothingThatOthersNeed` were run at once on four cores. In one run of 16, the read on a slow line got "no memory to spare for this call". The starved attackers had begun late, so that the pool filled only after the reader had begun.

**Cause.** A new hold is presumed to move as fast as a slow line, and the pool evicts with no margin. The reader had been silent for 0.17 s, and so was a tenth slower than a crowd that had just come. It was evicted, which marks its account, and when it asked again nothing in the pool was worse than it. The same rule is what marks the attackers within a second or two, so it cannot simply be taken out: [strangers](../strangers.md) has the trial of a margin.

**Fix.** None yet. A hold that has shown its speed should outrank one whose speed is only presumed.

**Cost.** None.

**Test.** `TestAReaderIsNotShutOutByTheFirstMomentOfAFlood` in `internal/flow`, marked as expected to fail.

**Meanwhile.** As a flood from hundreds of addresses begins, a member may tell an honest reader that it is busy; nothing is lost, and the client asks again or asks another member.
