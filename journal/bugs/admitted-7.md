# admitted-7: A writer kept using a connection on which nothing was answered

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** After a tunnel had lost track of its connections, all of a gateway's writes failed for minutes, while a new writer's succeeded.

**Cause.** Each new call counted as use, so the stream was never idle, and a timeout failed the call and never the stream.

**Fix.** A stream on which calls time out, and on which nothing has come for ten seconds, gets no more calls. If it shares a libp2p connection, a new stream is tried on that, and the connection is closed if that is silent too.

**Cost.** None.

**Test.** `TestAConnectionOnWhichNothingIsAnsweredIsGivenUp` and `TestASharedConnectionOnWhichNothingIsAnsweredIsGivenUp` in `internal/transport`.
