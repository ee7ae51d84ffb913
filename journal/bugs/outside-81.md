# outside-81: A peer that kept within its bandwidth said that it sent many times as much

Status: fixed.

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises.

**How it showed.** A peer with `--max-bandwidth 200kB` was asked for blocks of 1 MiB by callers that gave up after a while. The kernel counted 169 to 195 kB a second from it, but `lanternpost_peer_sent_bytes_total` rose by up to 5.4 MB a second. Its dashboard shows the same count, so a volunteer would have taken the limit for broken.

**Cause.** A long reply by datagram was counted whole when it was ready, though only the fragments that its caller asks for ever leave.

**Fix.** Such a reply is counted as its fragments leave.

**Cost.** None. The count now includes parity and fragments that are sent again.

**Test.** `TestWhatAReaderNeverAsksForIsNotCountedAsSent` in `internal/transport`.
