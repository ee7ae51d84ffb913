# outside-80: A liar's invented losses pushed true findings off the dashboard

Status: fixed.

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises.

**How it showed.** Two members alleged 64 losses that never were. Once the honest members had gone, `findings` listed the one loss that the ledger had confirmed after all 64. The dashboard shows only the first twelve findings, so a dozen invented losses, from any one peer, also hid every fork, clash, write-off and damaged disk there. The verdict was right, and `findings` still listed them all.

**Cause.** Within a kind, findings were ordered only by how many peers make them now, and the ledger counted as one. The dashboard took the start of a list that begins with the gravest kind.

**Fix.** Within a kind, what the ledger has confirmed comes first, and then what more members report than can be lying. On the dashboard the kinds take turns. A liar's findings can still come before those of the same kind that only a few peers make, since nothing tells them apart.

**Cost.** None.

**Test.** `TestWhatTheLedgerHasConfirmedIsListedBeforeWhatLiarsAllege` in `internal/protocol/client/survey`, and `TestALiarsFindingsDoNotPushThoseOfOtherKindsOffThePage` in `internal/app/dashboard`.
