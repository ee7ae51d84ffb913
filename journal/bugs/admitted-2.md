# admitted-2: A writer that was revoked long ago could overwrite any number of blocks, with one liar, whenever two members died

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A writer that had been revoked two terms earlier had one member list its proposals. Two others died, the handover needed the liar, and the owner's next conditional writes finished the forgeries.

**Cause.** A handover that needed a member came to believe all that it listed, and never asked when the writer had been revoked. An incomplete term believed it at once.

**Fix.** Members now know the registry up to their charter before they take over (writes-3), so a proposal from a term that began after the revocation is dropped. The writer could name an earlier term, so one from an earlier term is passed over when more than f members who were ready lack it. Members are set aside block by block, and an incomplete term has no rule of its own. The term of the revocation itself was writes-4, and a gap that heals is writes-10.

**Cost.** `AskClosed` and `Closed` have one more field each. A handover that needs a liar with such a proposal waits a lease.

**Test.** `TestAWriterRevokedBeforeATermBeganCannotWriteInIt` in `e2e`; `TestAWriterRevokedBeforeATermGetsNothingCarriedOutOfIt`, `TestOnlyMembersThatWereReadySpeakForEarlierTerms` and `TestUnfinishedWritesToOtherBlocksAreNoCoverForAForgery` in `internal/protocol/peer/cohort`.
