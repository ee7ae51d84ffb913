# transport-172: A reader whose line lost many packets was still marked, once it had finished

Status: fixed. It is what [transport-130](transport-130.md) had left.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** We read 1 MiB over lines that drop what they cannot carry. At 180 and 250 kB/s, every read that succeeded was counted as abandoned. Under a flood, such a reader's next read would be ranked with the attackers. At 125 kB/s, which the strangers' test has, and from 400 kB/s, that did not happen.

**Cause.** The server forgot the call once it had sent three times the reply's fragments. The reader asked again for only what it lacked, and so that second call ended before as many fragments had left as the reply has.

**Fix.** The server remembers such a call, if it had really sent the reply twice over, and counts the next call with the same caller, number and reply as collected. That is good once, so an attacker still has to draw a whole reply for each hold that is not held against it. An eviction marks it as before.

**Cost.** A server remembers up to 1,024 such calls.

**Test.** `TestACallerWhoFinishesAReplyInASecondCallHasNotAbandonedIt` in `internal/transport/datagram`.
