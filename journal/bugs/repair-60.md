# repair-60: After more than f faults in a cohort, a proof that was held back can pass for a loss

Status: fixed, by [certificates](../certificates.md) and a second kind of finding. The fix of [repair-20](repair-20.md) did not reach these cases, and four earlier attempts were not kept.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** In a test of repair-20's fix. Two liars and three honest members vote, and one of the three dies before the next term. The other two are replaced later, and the liars then show the proof in a handover. Five members report a loss of what was never saved. It is the same with a proof from a lost term, or one whose bytes an earlier release has dropped. It is also the same with no fault but the two liars, if the other members stay full until the voters have left and their grace is over, or if a voter leaves and a second term begins before the other members have inherited, and they then restart or have not noted the first, which they do within 15 seconds of taking over.

**Cause.** A member inherits only what more than f members of this term or the last have, and here two have it. To go by fewer would let the liars fill every disk. To go by one member while the quota has room would not do, since the writer can spend its quota.

**Fix.** Members sign their acknowledgements, and keep t of them as a certificate. Missing bytes are a `loss` only if the revision is backed, and are otherwise `unbacked`, which makes the verdict `degraded`. The earlier attempts below all looked for a rule that chooses between a loss and silence, and there is none.

*No rule can tell the first case from a loss.* A test plays it twice with a real writer, whom only the five voters hear. Once the writer holds the proof back. Once it is told that the revision is saved, and the disks of the three honest voters then go back to when they had voted. From there on the two histories have the same messages, byte for byte. The return of the disks undoes whatever further rounds a write might have, so this holds for any protocol in which t members can save a write. Whatever spares the first history its report hides the loss in the second. That loss takes five faults, and those five could also have hidden it by showing no proof at all; we reported it as a loss, and now report both histories as unbacked. For a lost term, and for bytes that have been dropped already, the two histories are in repair-20. An independent review agrees, for a protocol in which neither the writer nor the stewards are asked afterwards. It has also run the next trial again, and got the same results for new terms.

*Signed acknowledgements were built as a trial.* Members signed their acknowledgements, and a write was saved only once t members had stored t of them as a certificate, in a third round. A member that lacked bytes asked members and former holders for the certificate, and reported a loss only if it had one. The simulator found no violation in 100 seeds. These were the results.

| history | reported before | with certificates |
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

*With a bound, keeping it cured nothing.* A former member kept such a proposal until t members had it or its wait for every member was over. All six histories below still ended in a false report, since the liars choose when to show the proof. For the same reason it does not help that a former voter answers during its grace period, which it already does. Nor can it offer the proposal: a full member has no room, and no other can take one holder's word.

*Certificates of abandonment were built as a trial.* Before a former voter dropped a proposal that t members did not have, it asked each for a signed promise never to acknowledge it. A member gave one if it had taken over without the proof, and had a later revision or proposal. The voter had t members store t promises as a certificate, which each later member copied as it took over. A member that had a certificate, and had never had the bytes, reported no loss. The trial ran among real stores and messages in the tests of repair, and not in the simulator or the real handover.

| history | reported before | with certificates |
|---|---|---|
| never saved, and the members are full | falsely | no |
| the same, beneath a proposal with no proof | falsely | no |
| the same, and the honest members are then all replaced twice | falsely | no |
| never saved, and a second term begins first | no, since repair-141 | no |
| the same, and the members restart | falsely | no |
| never saved, the members are full, and one is away for the voters' wait | falsely | falsely, since the liars do not sign |
| saved, and every copy is lost, with two liars | yes | yes |
| saved, three liars hide the proof from a handover and show it later, and the two honest holders die | yes | **no** |

So they do cure the cases with two liars and no other fault, and cannot cure the first case. They were not kept, for these reasons.

- They hide the real loss in the last row, though its liars could also have hidden it by never showing the proof.
- They need five new messages, a new step in every handover, and so a new wire version.
- Every later member keeps one for each lost race that is not inherited. That is 1.3 KB with its charter, and members must take it just when they are full.
- A member cannot tell a proposal that it has missed from one that is made up. A stranger's 693 requests for promises used up the reserve of a small full store, which could then not take over a term. Asking for the writer's signature would still leave that to a malicious writer, so promises need a bound, and that writer could spend it first.
- Releases were slower, and two tests of their timing failed.

**Cost.** See [the decision](../certificates.md#cost). A proof from a term of `7df0df12` can still pass for a loss in these ways, since real losses from those terms have no certificate either.

**Test.** `TestAProofOfWhatWasNeverSavedIsNoLossThoughOverFOfItsVotersHaveFailed` and `TestAProofOfWhatWasNeverSavedIsNoLossThoughNobodyCouldInheritIt` in `internal/protocol/peer/repair`. `TestAHeldBackProofCannotBeToldFromALossOnceAllItsVotersHaveFailed` plays the two histories.
