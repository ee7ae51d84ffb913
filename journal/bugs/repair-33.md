# repair-33: Five liars could take the last copy from a holder whose wait ended just as they were seated

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A cohort was full for the whole of a holder's wait, and was replaced as that ended. Five of the new members gave receipts, and the holder dropped the last copy at its first try, while the two honest members were away. A bare proof or a proposal went in the same way.

**Cause.** Members who were seated during the wait of [repair-29](repair-29.md) got only the rest of it, which might be nothing.

**Fix.** The holder also counts its wait for each member, over the sweeps and the time for which that member is seated, and nothing goes while one that has not had a whole wait has yet to answer for it. So a newcomer always gets a whole wait, and a liar gets one however often the term changes or it comes back. The counts are on disk, for 32 present and former members of each cohort. We had first tried a new wait for every term, with which one liar kept a peer from ever leaving. Those waits have since given way to [a count for each copy](../release.md#the-last-members).

**Cost.** Each silent, full or lying newcomer can put off a release by one more wait. A grace that an older program began starts again.

**Test.** `TestAHolderWaitsForMembersWhoAreSeatedAsItsPatienceEnds`, `TestANewcomerGetsAWholeWaitForEveryKindOfStray`, `TestLiarsInACohortThatChangesOftenCannotKeepAHolderFromReleasing` and `TestTheChancesOfEveryGraceFitInOneNote` in `internal/protocol/peer/repair`.
