# verdict-492: With silent stewards and a `--timeout` of up to 3 s, `status` and `findings` say that no peer answered, though none was asked

Status: fixed.

**Found by.** An independent test of the operator's tools, on the real programs.

**How it showed.** Both exited with 4, while `where` heard all seven peers in 0.1 s. That breaks P77 and P81.

**Cause.** `rollCall` waits for the stewards before it asks any peer. Peers for which no time was left are taken for silent.

**Fix.** A roll call that hears nothing for 250 ms also asks the seeds and the members of three known cohorts. If the time runs out before any other peer has answered, the survey goes by their answers. Their silence counts for nothing, since the routes may be old. The dashboard's survey does the same.

**Cost.** Two more questions to each of those peers when a roll call stalls. A `--timeout` under 250 ms and a round trip still hears no peer.

**Test.** `TestSilentStewardsLeaveTimeToAskThePeers` in `internal/protocol/client/survey`.
