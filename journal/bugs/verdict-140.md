# verdict-140: `where` called a revision lost on the word of members that were taking over and had only an older one

Status: fixed. It is the part of [verdict-130](verdict-130.md) that its fix missed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. The asker knew of a block's second revision. Two members were gone, two showed the first revision, and three were in a handover and had only the first so far. The loss was not marked as unknown, though only two members vouched for it.

**Cause.** A member that vouched for nothing counted as heard if it showed any proof, even one older than the revision that was sought.

**Fix.** Such a member counts as heard only if its proof is of the revision that is sought.

**Cost.** A real loss reads as unknown until the handover has ended.

**Test.** `TestOlderProofsOfMembersThatAreTakingOverDoNotShowALoss` in `internal/protocol/client/survey`.
