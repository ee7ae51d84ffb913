# verdict-140: `where` calls a revision lost on the word of members that are taking over and have only an older one

Status: open. It is the part of [verdict-130](verdict-130.md) that its fix missed. It was found after the last change to the programs, and no fix was tried.

**How it showed.** In a test. The asker knew of a block's second revision. Two members were gone, two showed the first revision, and three were in a handover and had only the first so far. The loss was not marked as unknown, though only two members vouched for it.

**Cause.** A member that vouches for nothing counts as heard if it shows any proof, even one older than the revision that is sought.

**Fix.** None yet. Such a member could count as heard only if its proof is of the revision that is sought.

**Cost.** None.

**Test.** `TestOlderProofsOfMembersThatAreTakingOverDoNotShowALoss` in `internal/protocol/survey` is marked.

**Meanwhile.** During a handover `where` may call a file lost, and not unknown, if one of its chunks was written more than once; run it again when the handover has ended.
