# transport-131: The first moment of a flood can evict an honest reader, and get it refused

Status: open. One fix was built, and undone because it brought a worse bug, [transport-191](transport-191.md).

**Found by.** [Repeated runs](../rare-failures.md) of a test that had failed now and then. Who ran them was not recorded.

**How it showed.** With the fix of [transport-130](transport-130.md), three copies of `TestStrangersHoldNothingThatOthersNeed` were run at once on four cores. In one run of 16, the read on a slow line got "no memory to spare for this call". The starved attackers had begun late, so that the pool filled only after the reader had begun.

**Cause.** A new hold is presumed to move as fast as a slow line, and the pool evicts with no margin. The reader had been silent for 0.17 s, and so was a tenth slower than a crowd that had just come. It was evicted, which marks its account, and when it asked again nothing in the pool was worse than it. The same rule is what marks the attackers within a second or two, so it cannot simply be taken out: [strangers](../strangers.md) has the trial of a margin.

**Fix.** None. We let a hold that had really kept up its speed be evicted after those whose speed was only presumed. That cured this bug: with a variant of the strangers' test, in which the reader begins a second before the attack, the read was refused in 4 runs of 6 before, and in none of 6 after. But strangers who moved their bytes then outranked every honest newcomer, for as long as they liked. This bug lasts a few seconds.

Reads by datagram no longer depend on the pool. When it refuses, a reply of one flight, such as a piece, is sent from memory of its own and is not kept, so no caller can hold that (`TestAPieceIsServedThoughNoMemoryIsLeftToKeepItIn`). The bug remains for streams, and for longer replies.

**Cost.** Up to 6 MiB more for strangers during a flood.

**Test.** `TestAReaderIsNotShutOutByTheFirstMomentOfAFlood` and `TestAReaderThatHasShownItsSpeedOutlastsAFlood` in `internal/flow`, marked as expected to fail.

**Meanwhile.** As a flood from hundreds of addresses begins, a member may tell an honest reader that has no UDP, or asks for over 110 KB at once, that it is busy; nothing is lost, and the client asks again or asks another member.
