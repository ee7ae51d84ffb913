# reads-40: Two liars and one wrong address could stop a client's writes for good

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** By reading, and then in a test. A client had a false or old address for one honest member. Two liars gave its write a permit, and then refused to vote, to acknowledge or to take the bytes. The write ran out of time, even if another call had corrected the address meanwhile. If none did, so did every later write.

**Cause.** A write looked for its members only when the term did not seem open, or after a silence. The liars made the term seem open. A call to a closed port fails at once, so there was no silence, and a large write heard its members' reports of progress all the while. A client also looks in the background, but only after a write that has been saved.

**Fix.** A write that has twice found too few members to take part searches before each further attempt. A large write searches once if some member has never answered it, and its upload has failed or has taken 2.5 s. It is the search that a write makes while it waits for a term, and it changes only where requests go. [writes-60](writes-60.md) and [writes-61](writes-61.md) keep liars from using these searches to hold a write up.

**Cost.** Such an attempt takes one round trip more, or two.

**Test.** `TestLiarsWhoGiveAPermitCannotKeepAWriteFromAMemberWithAFalseAddress` in `internal/protocol/client/quorum`.
