# verdict-160: A thousand later losses erased an open one, and the verdict stopped being `damaged`

Status: fixed, and amended by [verdict-161](verdict-161.md).

**Found by.** The trial of the operator's tools, on the real programs.

**How it showed.** One block rotted at every member, and then 1,200 other revisions did. Their owner wrote those again and pruned them. `findings` then had no open loss, and the verdict was `degraded`, though the first block could not be read and nobody had acknowledged that. It broke P76 and P79.

**Cause.** A member lets a loss make way in its book once the ledger has it. The ledger keeps 1,024, and let the oldest make way with no trace.

**Fix.** An open loss makes way in the ledger only if no other there has ended. It then lives on in one confirmed loss that names no revision, which no member can resolve. To have members file such losses again was not chosen: they cannot tell them from those that were acknowledged, so a large loss could never be acknowledged for good.

**Cost.** After more than 1,024 losses were open at once, the verdict stays `damaged` until the stewards vote, even if all of them end. `findings` does not name those that made way until their members restart or are replaced, and `revisions_lost` counts them as one. The ledger's rules stay at version 4, as for [stewards-90](stewards-90.md).

**Test.** `TestALossThatIsPushedOutStillCountsUntilItIsAcknowledged` and `TestALossThatHasEndedMakesWayBeforeAnOpenOneOfAnotherCohort` in `internal/protocol/steward/ledger`.
