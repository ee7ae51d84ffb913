# transport-41: A stranger's silent streams each held a goroutine, with no bound but that on connections

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** Eighty connections held 6,400 streams that had named the relay's protocol and then said nothing. One address may have two thousand connections, which would be about 2 GB (calculated). So the fix for [admitted-3](admitted-3.md) was incomplete.

**Cause.** A stream took a place in a pool only once it had named one of our own protocols. Until then it waited for 5 s, and for a minute if it named one of libp2p's.

**Fix.** Every new stream takes one of 2,048 places until it has been handed on or answered. Known nodes have as many of their own, and the oldest make way for new ones.

**Cost.** A little work for each stream. During such a flood, a new stream from the attacker's own address can be refused.

**Test.** `TestSilentStreamsAreFewAndMakeWay` in `internal/transport/p2p`.
