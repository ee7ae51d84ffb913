# transport-6603: No write succeeded from a line that dropped full datagrams

Status: fixed.

**Found by.** An independent test on real processes.

**How it showed.** On a line that dropped UDP payloads of over 1,180 bytes, every put exited with 6 after 10 s, and blamed the members. That breaks N69, P19 and P81.

**Cause.** Only the short last part of a long request arrived. The server's demand for the rest counted as the path working, and so did the answer to any short question.

**Fix.** A long request that is demanded again and again puts its path in doubt. Once a stream has done better than a probe, which is a full packet, only a probe's answer brings the path back. See [the design](../lost-udp.md).

**Cost.** On such a line each process waits about a second for each member that it first writes to, since a home does not remember it. If the last part is dropped too, it waits 4.5 s.

**Test.** `TestANodeThatLosesUDPIsReachedByStreamWhileOthersAnswer` in `internal/transport`.
