# sim-12: Once its members have gone, a clash does not name the revision that came back

Status: fixed.

**Found by.** The review from outside of `b1b6fac` listed it, among what the documents had already admitted. Who first found it was not recorded.

**How it showed.** A test once wanted a clash to name both revisions with no peer running, and was weakened when it did not. The finding did name the block and the later revision, and nothing was lost.

**Cause.** The ledger keeps one revision for each finding, and none of a peer's words.

**Fix.** The ledger also keeps the peer that a finding blames, and a clash blames nobody. So that field now holds the revision that came back, and the ledger confirms it only if more than f members name the same one. The ledger's rules and formats are unchanged.
If a whole history comes back, a member keeps only the clash of its newest revision, and `findings` leaves out a clash once a newer one beneath the same revision is confirmed.

**Cost.** A clash is filed one or two heartbeats later, so that members who get a history in different orders file the same one. A history that comes back over a longer time takes several of the ledger's places. Clashes that older programs filed still name one revision.

**Test.** `TestAClashNamesBothRevisionsOnceItsMembersHaveGone` and `TestOnlyAConfirmedClashStandsForThoseOfOlderRevisions` in `internal/protocol/client/survey`, `TestMembersFileTheSameClashInWhateverOrderAHistoryComesBack` in `internal/protocol/peer/repair`, and `TestACopyThatReturnsFromALostTermIsReportedIfItClashes` in `e2e/outside`, which again wants both revisions with no peer running.
The first now builds its finding with `findings.NewClash`, as members do. It used to give the revision only in free text, which the ledger drops. An independent review agrees that it is as strict: it still passes the finding through `record.Bare`, keeps both assertions, adds that nobody is blamed, and fails if the revision is not stored or not shown.
