# outside-1071: `up` misjudged whether enough stewards could serve

Status: fixed.

**Found by.** An independent test of the fix of [outside-913](outside-913.md).

**How it showed.** With two folders of four gone, `up` served nothing and exited after three minutes. With a retired steward's key destroyed and one more lost, it said that the network took no writes, though it took them, and asked for the retired one to be mended.

**Cause.** It counted the processes that had ended, against the founders' quorum. A steward whose folder is gone runs on under a new key, and a retired one has no seat.

**Fix.** That count is deleted. `CheckCouncil` takes the newest council that any steward's folder knows, and asks whether its members that are not missed are a quorum.

**Cost.** A member that runs outside `up` is taken to serve. If it is needed and is off, `up` still exits after three minutes.

**Test.** `TestUpServesReadsThoughTwoStewardsHaveLostTheirFolders` in `cmd/lanternpost`, and `TestOnlyThePresentCouncilCountsForAQuorum`, `TestASuccessorOfWhomNoFolderKnowsHasNotRetired` in `internal/app/localnet`.
