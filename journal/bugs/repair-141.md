# repair-141: A liar that restarted at the right moment kept a proposal from being inherited

Status: fixed. What a restart of the heirs leaves of it is part of [repair-60](repair-60.md).

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test. One of three honest voters was replaced, and another term began before the first had opened, as a liar's restart makes one do. Nobody ever inherited the proposal, though all three voters had it and would answer. Once the other two had left, its proof would have passed for a loss.

**Cause.** A member asked only the present term and those that its last handover had met. In each of those only two members had the proposal.

**Fix.** For one grace period a member also asks up to eight earlier terms that it has taken over from and that somebody has left, until a pass has finished with them. A pass that had begun a moment sooner would have asked the same terms. The rule is still that more than f members of one term must have the proposal.

**Cost.** In the day after a replacement a pass may wait one timeout for each former member that has gone. The list is in memory, and a split or merge also forgets it.

**Test.** `TestAQuickSecondTermDoesNotKeepMembersFromInheriting` in `internal/protocol/peer/repair`.
