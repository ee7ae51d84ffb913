# archive-6320: a gateway with a slow clock dated a version before the last

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** After an acknowledged put, `If-Modified-Since` got 304, and `If-Unmodified-Since` passed.

**Cause.** The date was the gateway's clock alone.

**Fix.** It is never before the current version's, and is a second after that if the request was signed later. If the client's clock is behind too, the two dates are equal, as for two writes in one second. To add a second always would let a busy key run into the future, where S3 ignores a date.

**Cost.** None.

**Tests.** `TestASlowClockDatesNoVersionBeforeTheLast`.
