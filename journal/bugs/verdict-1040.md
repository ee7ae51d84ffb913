# verdict-1040: A gateway said `ok` between two of its own writes that were both refused

Status: fixed.

**Found by.** An independent test saw it once, at `24294da`. We repeated it while following up [old leads](../leads.md).

**How it showed.** With the local timers, a firewall dropped a gateway's TCP packets to the peers, or only its large packets. Surveys still passed. One writer sent 100 KB again and again, and got 503 after 10 s each time.
`lanternpost_network_state` was `degraded` for 5 s after each refusal, and then `ok` until the next, under both faults. That goes against P75, as the rule "not ok while writes are refused" in `e2e/outside` checks it.

**Cause.** A failed write counted for one lease, which is 5 s with the local timers, but the next write took 10 s to fail. A `--timeout` of over 20 s would do the same with the public timers.

**Fix.** It counts for a lease plus the time that it took. A saved write still ends that at once. Under both faults the metric now stayed `degraded` from the first refusal on, in one run each.
It is still `ok` before that refusal, when nothing has failed yet, and can be so if a write takes over a lease longer to fail than the one before it.

**Cost.** A gateway that gets no further write says `degraded` for longer, by the time that the failed write took. That is usually 10 s.

**Test.** `TestTheVerdictTellsOfAFailedWriteUntilTheNextHasHadTimeToFail` in `client`.
