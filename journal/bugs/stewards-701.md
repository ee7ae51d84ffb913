# stewards-701: Whoever keeps getting new identities captures a chosen cohort in the end

Status: a limit of [the threat model](../../docs/design.md#threat-model). Listed as `K23`.

**Found by.** It was admitted before, and had no test.

**How it showed.** In a test of the ledger with 1,000 peers, a gang of ten keeps each identity that is a candidate of its target, and replaces the others. It wins more than f seats there.

**Cause.** Every use of an invitation draws a new lot. See [the decision](../seating.md).

**Fix.** None has been tried. The ledger cannot tell who is behind an identity, so only the inviters limit the draws. To draw all lots anew from time to time would undo a gang's gains, and would move every seat's bytes each time.

**Cost.** None.

**Test.** `TestNewIdentitiesDoNotCaptureAChosenCohort` in `internal/protocol/steward/ledger`.
