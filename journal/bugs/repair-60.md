# repair-60: After more than f faults in a cohort, a proof that was held back can pass for a loss

Status: open. The fix for [repair-20](repair-20.md) was the attempt, and it fails here. No fix is possible for a lost term, or for bytes that an earlier release has dropped. For the other case, two fixes have not been tried.

**How it showed.** In a test of that fix. Two liars and three honest members vote, and one of the three dies before the next term. The other two are replaced later, and the liars then show the proof in a handover. Five members report a loss of what was never saved. It is the same if members are replaced faster than they inherit, or stay full, and with a proof from a lost term or one whose bytes an earlier release has dropped.

**Cause.** A member inherits only what more than f members have, and here two have it. To go by fewer would let the liars fill every disk. To go by one member while the quota has room would not do, since the writer can spend its quota.

**Fix.** None yet. In a lost term, the t members that acknowledged a revision may all be gone, with whatever they signed. Those who are left then know the same whether it was saved or not, and a loss must be reported. The same goes for bytes that have been dropped already, by the two histories in repair-20. For the case in the test, members could sign their acknowledgements, and a write could count as saved only once t members had been handed those, which adds a round to every write. Or t members could sign that they will never acknowledge a proposal, and every later member could keep that certificate. Neither has been built.

An independent review agrees that no fix is possible for a lost term or for dropped bytes, and that the case in the test lies beyond the threat model, since it takes three faults in one cohort. Members that stay full, or that are replaced before they inherit, need not be faulty, so that case is not wholly beyond it. Certificates cannot cure the case in the test: with three faults only four members need answer, which is fewer than t, and the two liars will not sign. Signed acknowledgements are a fix that is really left to try, but only for revisions written afterwards, since an older one has none and its loss must still be reported. With more than f faults they could also be withheld or lost, and a real loss would then go unreported, which is worse than this false alarm.

**Cost.** None.

**Test.** `TestAProofOfWhatWasNeverSavedIsNoLossThoughOverFOfItsVotersHaveFailed` in `internal/protocol/repair`, marked as expected to fail.

**Meanwhile.** Where three members of one cohort have lied or failed at once, a writer with a changed program can make the verdict `damaged` over a revision that was never saved; the finding names the collection, and its owner can prune the revision or the stewards can acknowledge it.
