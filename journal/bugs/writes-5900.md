# writes-5900: A gateway on a very slow line with a deep queue refuses some writes that are moving

Status: open.

**Found by.** CI, on `a0ad17af`, where it was the only failure in 62 jobs: `TestNoCallFailsWhileItsBytesAreMovingAndAllOthersDo`.

**How it showed.** A gateway had 1 Mbit/s with a queue of 10 s, and eight writes of 200 KiB at once. One was refused after 37 s, with "the bytes were still on their way". Nothing of it was written.

Thirty such lines at once make it common. These are the writes that failed, of 240, on eight cores of a busy host. Only the second pair ran at the same time.

| | `33e36b3b` | `a0ad17af` |
|---|---|---|
| first | 3 | 18 |
| second | 12 | 4 |

So both have it, and these runs cannot rank them. `7748687b` was not tried.

**Cause.** Not traced. The message comes from `awaitBytes`, when the call ends or the term changes. Failures came after 13 to 37 s, so we suspect that a write whose bytes wait in the router behind those of its fellows sees no progress for ten seconds.

**Fix.** None was tried. Until there is one, the test that found it can fail in any run.

**Test.** `TestManyGatewaysOnDeepSlowLinesRefuseNoWrite` in `e2e/outside`, marked as expected to fail.
