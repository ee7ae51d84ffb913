# repair-20: A writer with a seated friend can have a loss reported of what was never saved

Status: open. Two fixes were thought through, and each would hide real losses or last only until the next rotation.

**How it showed.** The friend keeps the proof that [repair-8](repair-8.md) refuses. The other members copy it, find no bytes, and report a loss, so the verdict is `damaged`. A writer alone can do the same with a proof from a lost term, or at a member that has yet to copy the later revision.

**Cause.** A proof shows that t members voted, and nothing shows that t acknowledged it. So a withheld proof looks just like a saved revision whose bytes are lost and whose proof one member has kept.

**Fix.** None yet. We weighed two, and built neither. If members wanted the bytes or f+1 holders before they copied a proof, a handover would pass over a real loss that only one honest member can show. If those who know that they never acknowledged it kept silent, two new members would be enough to bring the report back. A full fix needs signed acknowledgements in the proof, which changes its format and adds a round to every write.

**Cost.** None.

**Test.** `TestAMemberAndAWriterCannotHaveALossReportedOfWhatWasNeverSaved` in `internal/protocol/repair`.

**Meanwhile.** A member who lies and can write can make the verdict `damaged` over a revision that was never saved; the finding names the collection, and its owner can prune the revision or the stewards can acknowledge it.
