# archive-6304: connections with no key shut everybody out of S3

Status: fixed.

**Found by.** A test on real processes.

**How it showed.** Beside 4,096 idle connections, every request got 503. So it did beside 1,024 refused bodies that stalled.

**Cause.** Nothing bounded how long a connection could be idle, and to drain a refused body took the place of a request.

**Fix.** A newcomer takes the place of the connection that has gone longest without a signed request. Unsigned bodies are drained in at most a quarter of the places.

**Cost.** None.

**Tests.** `TestStrangersShutNobodyOut`.
