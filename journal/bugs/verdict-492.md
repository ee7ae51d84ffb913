# verdict-492: With silent stewards and a `--timeout` of up to 3 s, `status` and `findings` say that no peer answered, though none was asked

Status: open.

**Found by.** An independent test of the operator's tools, on the real programs.

**How it showed.** Both exited with 4, while `where` heard all seven peers in 0.1 s. That breaks P77 and P81.

**Cause.** `rollCall` waits for the stewards before it asks any peer. Peers for which no time was left are taken for silent.

**Fix.** None has been tried. Known peers could be asked alongside the stewards.

**Cost.** None.

**Test.** `TestSilentStewardsLeaveTimeToAskThePeers` in `internal/protocol/survey`.
