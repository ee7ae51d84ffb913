# transport-40: A gateway hung up on a slow GET that had come with a body

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** On starved cores, one GET of `TestNoCallFailsWhileItsBytesAreMovingAndAllOthersDo` had the status 200 and not the bytes that had been put. That test's GETs carry a body. It dropped the error of reading the reply, so we infer from the code, and did not see, that the reply was cut short. It now prints that error, and whether the bytes were a start of the right ones.

**Cause.** The server reads an unwanted body only when the reply begins. After a read of over 10 s the request's deadline has passed, and the caller has one second to send the rest. If it misses that, the server closes a socket with unread bytes, and the kernel's reset throws away the end of the reply.

**Fix.** The body of a GET or a HEAD is read and dropped before the request is handled. A caller that is late with it gets the status 408. An independent review found that every block and file is sent with its `Content-Length`, so a client sees an error when one is cut short. It found no way for the bytes to change once they have been checked.

**Cost.** None.

**Test.** `TestASlowReadIsNotHungUpOnForABodyThatItsCallerSentInTime` in `internal/app/gateway`.
