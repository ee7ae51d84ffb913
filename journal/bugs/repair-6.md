# repair-6: A former member deleted the last bytes of a saved revision that it had only voted for

Status: fixed. Superseded proposals were missed, which is [repair-150](repair-150.md).

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** The cohort had the proof and reported the bytes lost, while a voter that had missed the proof deleted them after its grace.

**Cause.** Pending proposals outside the seats were dropped without asking the cohort about them.

**Fix.** Each sweep surveys the stray proposals too. If any member has the proof, the peer fetches it, and the copy is then offered and released like any other. A proposal is dropped only when t open members say that they have no proof of it.

**Cost.** One more survey in a sweep that meets proposals.

**Test.** `TestAFormerMemberDoesNotDeleteTheLastBytesOfAProvenRevision`, `TestAFormerMemberHandsOverEveryRevisionOfABlockThatItOnlyVotedFor` and `TestAStrayProposalGoesOnlyOnTheWordOfAThresholdThatHasNoProof` in `internal/protocol/peer/repair`.
