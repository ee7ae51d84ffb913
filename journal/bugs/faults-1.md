# faults-1: A peer on a narrow line never learnt its speed

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** Ten readers a second made a block on lines of 2 Mbit/s unreadable: 373 of 374 reads missed, and live members lost their seats.

**Cause.** A caller reported a flight only if 24 fragments arrived, which is more than such a router holds. With no reports the speed was unknown, and unknown meant unlimited.

**Fix.** A flight of four fragments is reported if it took 10 ms. A node also keeps a ceiling that needs no reports. It starts at 20 Mbit/s, and follows the delay and loss of the node's own pings. The same scenario now misses none of 374 reads.

**Cost.** A fast line takes a few tenths of a second to open up. A line that the household keeps full in either direction slows the peer, down to half of what readers have been served at, or further if most pings are lost.

**Test.** `TestANodeLearnsTheSpeedOfANarrowUplink` in `internal/transport`, and `TestASoundedLineIsNeitherFloodedNorThrottledWhateverAStrangerSays` in `internal/flow`.
