# transport-6508: No read succeeded on a line that drops only the full datagrams that come in

Status: fixed. No release had it.

**Found by.** A test of [the fix for lost UDP](../lost-udp.md), on real processes.

**How it showed.** With incoming UDP payloads over 1,180 bytes dropped, a new reader's `get` exited with 4 after 10 s. `73da3cd6` turned to TCP in 0.6 s.

**Cause.** The probe of a path in doubt is full only on its way out. Its short answer counted as proof that the client's line carries datagrams, and so undid the trial by stream.

**Fix.** That answer now speaks only for its own path. To pad it would need a change of every server, and those of `73da3cd6` would still answer short.

**Test.** `TestACohortIsReachedByStreamIfOnlyFullRepliesAreDropped` in `internal/transport`.
The same check found two guards that no test held, which now have `TestAPathIsKeptIfAProbeIsAnsweredWhileItIsTriedByStream` and `TestAShortAnswerDoesNotEndABypass`.
