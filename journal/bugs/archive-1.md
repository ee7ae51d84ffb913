# archive-1: One lying seed made `move` ask a former cohort

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A seed showed a charter that had been replaced but had not expired. The move asked its members, and succeeded without blocks that the present members held.

**Cause.** The move took the first genuine charter from any guide, and a peer's list did not say which term it spoke for.

**Fix.** More than f nodes are asked to vouch for each route. Each page of a list also names the seats for which its peer knows of no later term, and a cohort is accounted for only by t such lists. As in a handover, that must cover earlier terms too. So a member notes on disk that it has finished a handover, and more than f must say so, unless the term has made a proof. A cohort that cannot be found at all is named, and no longer stops the move of the others.

**Cost.** `Salvaged` has new fields, in version 4 of the protocol. A handover has one more note and sync. A store that has finished no handover since it was upgraded has no such note, so a move may be unsure of its cohort.

**Test.** `TestOneSeedCannotSendAMoveToAFormerCohort` in `e2e`, and `TestACohortIsAccountedForByTheRulesOfAHandover` in `internal/protocol/client/survey`.
