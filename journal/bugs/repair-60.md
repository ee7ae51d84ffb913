# repair-60: After more than f faults in a cohort, a proof that was held back can pass for a loss

Status: open. Three fixes have been built and have failed: that of [repair-20](repair-20.md), signed acknowledgements, and keeping a proposal until it is inherited. With more than f faults no fix is possible that hides no real loss. For the cases in which nobody could inherit, one partial fix is left untried, which is the last below.

**How it showed.** In a test of repair-20's fix. Two liars and three honest members vote, and one of the three dies before the next term. The other two are replaced later, and the liars then show the proof in a handover. Five members report a loss of what was never saved. It is the same with a proof from a lost term, or one whose bytes an earlier release has dropped. It is also the same with no fault but the two liars, if the other members stay full until the voters have left and their grace is over, or if a voter leaves and a second term begins before any other member has begun to inherit.

**Cause.** A member inherits only what more than f members of this term or the last have, and here two have it. To go by fewer would let the liars fill every disk. To go by one member while the quota has room would not do, since the writer can spend its quota.

**Fix.** None.

*No rule can tell the first case from a loss.* A test plays it twice with a real writer, whom only the five voters hear. Once the writer holds the proof back. Once it is told that the revision is saved, and the disks of the three honest voters then go back to when they had voted. From there on the two histories have the same messages, byte for byte. The return of the disks undoes whatever further rounds a write might have, so this holds for any protocol in which t members can save a write. Whatever spares the first history its report hides the loss in the second. That loss takes five faults, and those five could also have hidden it by showing no proof at all; but we report it today, and prefer a false alarm to silence. For a lost term, and for bytes that have been dropped already, the two histories are in repair-20.

*Signed acknowledgements were built as a trial.* Members signed their acknowledgements, and a write was saved only once t members had stored t of them as a certificate, in a third round. A member that lacked bytes asked members and former holders for the certificate, and reported a loss only if it had one. The simulator found no violation in 100 seeds. These were the results.

| history | reported today | with certificates |
|---|---|---|
| never saved: each of the three cases in the marked tests | falsely | no |
| never saved, in a term from before the change | falsely | falsely, since those terms' losses have no certificate either |
| saved, and every copy rots, also if all members are then replaced | yes | yes |
| saved, four of the five lie, and the fifth copy rots | yes | yes |
| saved, and the disks of the three honest members go back | yes | **no** |
| saved, the two other members get the proof, and the five die | yes | **no**, though the lost term would still show |
| all seven acknowledge, the writer dies before the third round, and every copy rots | yes | **no** |

In the last, the writer was never told that the revision was saved, but readers were served it as fresh, and later writes may rest on it. Members would have to make certificates among themselves to mend that, and the two rows above it would remain. So the trial exchanges a false alarm, which takes a malicious writer and two liars, for real losses that go unreported, which take no malicious writer. It also adds a round to every write, and needs a new wire version and a ledger rule that says from which term certificates are due. It was not kept.

*Keeping a proposal until it is inherited was also built.* A former member dropped a proposal only once t present members had it, or it was pruned. That closed both cases in which nobody could inherit. But an ordinary lost race with f holders or fewer is never inherited, so its voters could never release it or leave, and five tests of release and expiry failed. A voter cannot tell such a proposal from one that two liars have also voted for. It was not kept.

Certificates that t members will never acknowledge a proposal cannot cure the first case either: with three faults only four members need answer, and the two liars will not sign. They could cure the other cases while all five honest members answer, and have not been built: every later member would have to keep them for ever, and a mistake in them would hide a real loss.

**Cost.** None.

**Test.** `TestAProofOfWhatWasNeverSavedIsNoLossThoughOverFOfItsVotersHaveFailed` and `TestAProofOfWhatWasNeverSavedIsNoLossThoughNobodyCouldInheritIt` in `internal/protocol/repair`, marked as expected to fail. `TestAHeldBackProofCannotBeToldFromALossOnceAllItsVotersHaveFailed` plays the two histories.

**Meanwhile.** Where three members of one cohort have lied or failed at once, or two lie while the rest are full or are replaced very quickly, a writer with a changed program can make the verdict `damaged` over a revision that was never saved; the finding names the collection, and its owner can prune the revision or the stewards can acknowledge it.
