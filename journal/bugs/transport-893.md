# transport-893: With UDP dropped, a new client 0.7 s away got unconfirmed reads

Status: fixed.

**Found by.** An independent test of the waits of reads, on the real programs.

**How it showed.** All six reads of a healthy network exited with 9. That breaks P82.

**Cause.** Finding out that datagrams are dropped used half of each request's 5 s. The rest was too little to open a stream, which takes about four round trips.

**Fix.** Once the line is known to drop datagrams, a request that turns to a stream has its whole timeout. All six reads are now confirmed, in 6 to 9 s.

A trial that takes the handshake alone for proof saves the other calls a round trip. It was written beside this fix and never run on a long line, so we kept the trial that sends a request.

**Cost.** Such a request to a dead member can last up to half a timeout longer. Lines longer than 0.7 s were not tried, and a stream must still open within the request's timeout.

**Test.** `TestACallHasItsWholeTimeoutOnceTheLineIsFoundToDropDatagrams` in `internal/transport`.
