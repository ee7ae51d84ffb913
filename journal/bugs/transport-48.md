# transport-48: Slow dials ended each other for as long as more were wanted than there was room for

Status: fixed. It came with the fix for [transport-24](transport-24.md).

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test of the limiter, there was room for 32 dials, as in a process with 256 descriptors. Then 64 callers dialled true addresses, which took a second and a half, and tried again when they failed. After ten seconds half of them still had no connection.

**Cause.** A dial that has had a second is given up for a new one. Its caller tries again, and that ends another dial, which was about to succeed.

**Fix.** A quarter of the dials are spared, and may take as long as any dial is allowed. So some always succeed, and the demand falls until there is room for all.

**Cost.** Mute addresses can hold that quarter for their 5 s, so a flood of them is worked off about a fifth more slowly. While mute addresses keep twice the room in demand without a pause, a dial that needs well over a second may still fail again and again, since nothing tells it from them; one that needs less always succeeded in our test. That is [transport-100](transport-100.md).

**Test.** `TestSlowDialsAllSucceedInTheEndThoughThereAreMoreThanThereIsRoomFor` in `internal/transport/p2p`.
