# verdict-92: `where` forgot a proof whose copy did not follow, and named an older revision as the newest

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. One member alone showed the proof of a second revision, and then stalled, trickled or was too busy to send the bytes. `where` said that six members held the newest revision, and named the first.

**Cause.** Since [verdict-80](verdict-80.md) a long copy is asked for after its proof, and the second answer replaced the first. So did the answer of a member that was asked again.

**Fix.** The highest revision that a member has proved in any answer counts. The member is a holder only if its bytes come, as before.

**Cost.** None.

**Test.** `TestWhereKeepsAProofWhoseCopyDoesNotFollow` in `internal/protocol/client/survey`.
