# transport-24: Guides that named 160 mute addresses held up a reader's other dials for five seconds

Status: fixed. It was what was left of [transport-15](transport-15.md).

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A reader whose calls go by stream was sent to 21 nodes with eight mute addresses each. Its next call, to an honest member's true address, timed out after 4 s. One mute relay or one mute host name did the same to the member that it was named for, and 64 false addresses could push the true one out of libp2p's pool.

**Cause.** libp2p makes at most 160 TCP dials at once, in the order in which they were asked for, and a mute address holds its place for 5 s. It also tries a node's relays one after another, looks up all of its names before it dials, and drops the address that expires soonest, which was the newest.

**Fix.** We lift the library's limits and keep our own, over libp2p's connections and direct ones alike. It has room for 1,024 dials, and beyond that the oldest is given up for a new one once it has had a second. Relays are dialled side by side. Each caller looks up its own names. The pool drops the address that was named longest ago.

**Cost.** While over 1,024 dials are wanted, one that needs more than a second can fail ([transport-48](transport-48.md)), and a new one waits about a second for each 768 ahead of it. A process with under 8,192 descriptors has room for fewer. The program sets `LIBP2P_SWARM_FD_LIMIT` in its own environment, and no longer dials `/dnsaddr` addresses, which none of our nodes announces.

**Test.** `TestManyFalseAddressesDoNotHoldUpAStreamToTheRightOne` in `internal/transport`, and the four tests of `dials_test.go` in `internal/transport/p2p`, such as `TestAMuteRelayDoesNotHoldUpTheTrueOne`.
