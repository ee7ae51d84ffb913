# verdict-1: `leave` said that the data was handed over when the store had only dropped off

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** The disk at `store` was unmounted while its peer was leaving, with the last copy of a block on it. `leave` exited with 0, and said that the folder could be deleted.

**Cause.** A store that vanishes starts afresh, and the peer took a count of zero revisions for a finished handover.

**Fix.** A leave now ends with an account. It fails, and names the reason, if the store took a new id meanwhile, cannot be used, has lost a proof, or has bytes set aside. The loss of an earlier store is noted in the home, and fails the leave too, unless a survey shows that the whole network lacks nothing.

**Cost.** A peer that once lost its store cannot leave with exit code 0 unless the network can be shown to lack nothing (see verdict-27). It still hands everything over, and stops. A home has three new files.

**Test.** `TestLeaveDoesNotSucceedBecauseTheStoreHasVanished` in `e2e`; `TestALeaveRemembersAStoreThatWentMissingInAnEarlierLife` and `TestALeaveNamesBytesThatAreSetAside` in `internal/peer`.
