# repair-20: A writer with a seated friend could have a loss reported of what was never saved

Status: fixed. What it left with more than f faults in one cohort, or where nobody could inherit, was [repair-60](repair-60.md).

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** The friend keeps the proof that [repair-8](repair-8.md) refuses, and shows it only in a handover to three newcomers. They found no bytes and reported a loss, so the verdict was `damaged`. It was the same whenever fewer than t members could say that the proof came late ([repair-26](repair-26.md)).

**Cause.** A proof shows that t members voted, and nothing shows that t acknowledged it. Voters dropped a superseded proposal after ten minutes, and a handover carried only a block's highest. So a valid proof could have no bytes though nothing had failed, and no rule on the members' answers can tell that from a loss. Take members A to G, of whom B and C die, and A, B and C are then replaced. All seven vote for a revision, and a later one is saved.

1. It is saved. A, B, C, D and E acknowledge it, and F and G miss the proof and drop the bytes. D and E lie: they discard it, and act as F and G do. A's bytes rot, and it says so.
2. It is never saved. The writer holds the proof back until all have dropped the bytes, and gives it to A alone. A lies: it says that its bytes have rotted.

F, G and the newcomers get the same messages in both, and the first must be `damaged`.

**Fix.** The bytes are no longer dropped, so in both histories F and G have them. A member keeps what it has voted for until it is proven or pruned, for as long as it is seated, and after that [until a release has asked the cohort](repair-150.md). In each term a new job, inherit, copies the earlier terms' proposals that more than f members of one term have. Any proposal with a proof has that many honest voters, and liars alone can make a member store nothing. The job runs after the term has opened, so no handover waits for it. It never raises what a block has pending, and makes no member a witness for a revoked writer unless more than f others are. The rule for reporting a loss is unchanged.

We chose this over signed certificates that a proposal was given up. Those would also have to be kept and handed over for ever, and a mistake in them would hide a real loss, where a mistake here only wastes room.

**Cost.** Each attempt that loses a race now takes room until its block is pruned, at its voters, and at all members from the next term on if more than f had it. It was charged to the quota before ([store-4](store-4.md)), but that charge no longer lapses as members change. Members that voted for different proposals end up with them all, so a collection can pass its quota by that: a writer who means to can put n/(f+1) times its quota on each member, and n−f times with f liars. At a spent quota, a prune that keeps several revisions is refused more often, since lost races among them beyond 64 count against it. A seat lists its neighbours' earlier proposals once in each term, and again at doubling intervals if one has too few holders. They are copied one at a time. At `46d46f2`, [ten seconds of unconditional writes to one block](../cost-of-the-fixes.md#disk-use-with-racing-writers) took no more disk than at `b1b6fac`, but every one of them was saved. When four conditional writers raced 300 times over three terms, the median member kept 41 of the 900 lost attempts beside 301 revisions, and its store was 5% larger than at `b1b6fac`. Further terms added nothing, and a prune freed all of it. There are three new messages in version 5. An independent review found six bugs that this fix had brought. Four are fixed ([repair-90](repair-90.md), [repair-91](repair-91.md), [repair-92](repair-92.md), [repair-93](repair-93.md)), and the two costs to the quota are open as [repair-94](repair-94.md) and [repair-95](repair-95.md).

**Test.** `TestAHandoverCannotBringALossOfWhatWasNeverSaved`, `TestAProofThatIsShownAfterItsVotersHaveGoneFindsItsBytes`, `TestLiarsCanNeitherPlantProposalsNorKeepAMemberFromInheriting` and `TestInheritingChangesNothingThatWritersGoBy` in `internal/protocol/peer/repair`, and `TestAProposalOutlivesItsVotersAmongLiars` in `internal/lab/sim`. `TestARealLossIsReportedThoughOnlyOneSourceOfAHandoverShowsItsProof` plays the first history, with the bytes gone.
