# repair-34: The loss of a revision that three newcomers saved late was only alleged if one of them was replaced at once

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A writer slept between its proof and the publication, and the cohort found that the revision was never saved. Three newcomers and two liars then acknowledged it, while the two honest members who remembered the finding were away, and the writer was told that it was saved. All three copies rotted, and one of the three was replaced before it had reported that. Its successor believed the two honest members and the liars, so only two members reported the loss, and it takes three.

**Cause.** The promise of [repair-32](repair-32.md) binds only those who made it, and does not cover a block's newest revision. Both holes need the acknowledgements of a later term than the revision's.

**Fix.** No member makes the finding until it has had the proof for a handover's wait. So the writer counts a later term's acknowledgements only within four fifths of that wait from its first proposal, by whichever of its clocks shows more, and otherwise says that the outcome is unknown. A member with very many stuck revisions used to time a new one from the oldest, and now times each by itself ([repair-132](repair-132.md)). Members still acknowledge such a revision, so a writer that ignores the rule can have its own revision's loss go unreported, as can one whose outcome is unknown. We chose this over carrying the promises in a handover, and over having newcomers refuse every superseded revision. Either would let liars spoil prompt, honest writes that span a change of term, and neither covers the newest revision.

**Cost.** A write that is acknowledged only in a later term, over 12 minutes after its proposal, ends as unknown. With the local timers that is 9.6 s, and a call has 10 s by default. No format changes.

**Test.** `TestALossIsReportedThoughAMemberThatSavedItLateIsReplacedAtOnce`, `TestAWriteThatIsOvertakenAsItsTermEndsIsSavedByTheNewcomers` and `TestANewProofIsNotOverdueBecauseManyOldOnesAre` in `internal/protocol/peer/repair`.
