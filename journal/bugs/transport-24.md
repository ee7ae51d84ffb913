# transport-24: Guides that name 160 mute addresses hold up a reader's other dials for five seconds

Status: open. It is what is left of [transport-15](transport-15.md).

**How it showed.** A reader whose calls go by stream was sent to 21 nodes with eight mute addresses each. Its next call, to an honest member's true address, timed out after 4 s.

**Cause.** libp2p makes at most 160 TCP dials at once, in the order in which they were asked for, and a mute address holds its place for 5 s.

**Fix.** None yet. The library takes that limit only from the environment, and a higher one would only need more addresses. A real fix must share the dials out by who named the address, which the transport is not told.

**Cost.** None.

**Test.** `TestManyFalseAddressesDoNotHoldUpAStreamToTheRightOne` in `internal/transport`, marked as expected to fail.

**Meanwhile.** Where UDP is blocked, lying peers can make a read slow or make it time out; try it again, or let UDP through.
