# writes-32: A promise could miss a rival that was proven while it was being read

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test with two liars. A write lost the race to another, and a writer left a copy of it pending above both. The liars published the rival's proof to one honest member just as that was reading its promise. The write was told that its condition had held.

**Cause.** A member read a block's proofs first and its pending proposals afterwards, and proofs do not wait for the block's lock. So a proposal that was proven between the two steps was in neither. By reading, a revoked writer's proven proposal could be left out of a promise in the same way.

**Fix.** The member reads the older proofs last, and reads the whole promise again if the block has got a newer proof meanwhile.

**Cost.** A promise looks once more at the block's top, which is in memory. A member says that it is busy if the block changes four times in a row.

**Test.** `TestAPromiseDoesNotMissARivalThatIsProvenMeanwhile` in `internal/protocol/client/quorum`.
