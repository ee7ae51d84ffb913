# stewards-72: An error blames the stewards when members are evicted and another peer is dead

Status: open. The stewards' figures are the same whether they fail to hear a member or an evicted member answers beside a dead peer. Setting every eviction against the members that answer would undo [stewards-54](stewards-54.md) in any network that has had three. To tell the two apart, a failing call would have to fetch the stewards' lists of peers. That was not built.

**How it showed.** In a test, three peers of eight were evicted and kept running, and another was dead. The error said that the stewards were not working, and heard only four peers.

**Cause.** [stewards-63](stewards-63.md) counts every peer that is not evicted as one that the stewards could hear, also a dead one.

**Fix.** None. The write is rightly refused, and only the cause in its error is wrong.

**Meanwhile.** If an error says that the stewards hear too few peers while `status` shows evicted ones, the network may simply lack peers: start or invite more, or pardon some.

**Cost.** None.

**Test.** `TestEvictionsAreNotBlamedOnTheStewardsWhenAnotherPeerIsDead` in `internal/protocol/survey`, which is marked as expected to fail.
