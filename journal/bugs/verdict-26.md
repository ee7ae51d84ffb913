# verdict-26: A proof that every member had lost was forgotten once those members had gone

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** All seven members found the proof of an older revision damaged. The verdict was `damaged` only on their word, and no loss was filed. Their successors never hear of the revision, so it would have become `ok` again by rotation. Until then no acknowledgement could cover it.

**Cause.** A loss was reported only for a proof whose bytes nobody served.

**Fix.** A member also reports a loss when nobody has given back a damaged proof for as long as a handover waits. The ledger keeps it like any other, and an acknowledgement covers it.

**Cost.** None.

**Test.** `TestAProofThatNobodyGivesBackIsReportedAsALoss` in `internal/protocol/peer/repair`, `TestAnAcknowledgementCoversALostProof` in `internal/protocol/client/survey`, and `TestALostProofIsDamageAfterItsMembersHaveGone` in `e2e`.
