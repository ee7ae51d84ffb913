# outside-45: An error blamed the cohort when the stewards were cut off from the peers

Status: fixed.

**Found by.** [The check from outside](../outside-check.md), an independent check of the promises.

**How it showed.** No peer could reach two of the four stewards, though clients and the other stewards could. The leases ran out, and every write was refused because "the block's cohort is not working". The gateway said `Lanternpost-Cause: cohort`. `status` named the two stewards, so the error sent the operator to the wrong machines.

**Cause.** The diagnosis counted a steward as working if it answered the caller. Each steward says in that answer whether it hears most peers, and only the verdict used that.

**Fix.** If t members answer, too few have an open term, and the stewards that are not cut off are fewer than a quorum, the cause is the stewards. With fewer members answering it is still the cohort, since stewards do not hear dead peers either. One steward that lies about this cannot shift the blame while the others work. For stewards that all hear no peer, see [stewards-54](stewards-54.md). Where stewards are cut off from one cohort and serve the others, the cause is given as that cohort, and that is no bug: it alone is not working, and nobody can tell at which end a line is broken. The error adds that its members may be cut off from some of the stewards. An independent review agrees that this case is no bug.

**Cost.** None.

**Test.** `TestDiagnosisNamesTheCause` in `internal/protocol/client/survey`.
