# sim-12: Once its members have gone, a clash does not name the revision that came back

Status: open. No fix has been tried.

**How it showed.** A test once wanted a clash to name both revisions with no peer running, and was weakened when it did not. The finding does name the block and the later revision, and nothing is lost.

**Cause.** The ledger keeps one revision for each finding, and none of a peer's words.

**Fix.** None yet. A second revision in a filed finding changes the ledger's rules and the form of its state.

**Cost.** None.

**Test.** `TestAClashNamesBothRevisionsOnceItsMembersHaveGone` in `internal/protocol/survey`, which is marked as expected to fail.

**Meanwhile.** If a `clash` names only one revision, `log NAME` lists the one that came back just below it.
