# verdict-2: When every member had lost the proof of a saved revision, `status` said `ok`

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** All seven members found a proof damaged. The verdict was `ok`, and `where` said that all seven held the newest revision, which was the one before.

**Cause.** A member did not say what it had lost, and `where` did not look at whether members vouched for their answers.

**Fix.** A member's status counts its lost records, and names its lost proofs, also those below a newer revision. One makes its cohort `degraded`, and one proof that more than f members have lost makes the network `damaged`. `where` says `unconfirmed` unless t members vouch, and names each member that has lost a later proof.

**Cost.** The reply to `AskStatus` has new fields, in version 4 of the protocol. The damage lasts until the proof comes back, is pruned or is acknowledged (see verdict-26).

**Test.** `TestANetworkWhoseMembersHaveAllLostAProofIsNotOK` in `e2e`, and `TestVerdictNamesWhatIsWrong` in `internal/protocol/client/survey`.
