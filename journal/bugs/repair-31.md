# repair-31: With something set aside, `leave` could wait for ever, or end too soon

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A former member never released a proposal that had come to nothing, once it had found the bytes damaged, so its `leave` would not have ended. And a peer that had anything at all set aside could end its `leave`, with 1, before it had handed over a proof without bytes.

**Cause.** The fix of [repair-27](repair-27.md) kept proposals as well as revisions, though nobody can serve good bytes for those. It also told what was stuck by comparing two totals.

**Fix.** Only a revision is kept for the sake of its bytes. A proposal is dropped, and what is set aside of it stays, for `leave` to name. `leave` waits for every revision but those whose own bytes are set aside.

**Cost.** None.

**Test.** `TestADamagedProposalThatWasNeverProvenIsReleased` in `internal/protocol/peer/repair`, and `TestALeaveWaitsForEveryRevisionButThoseWhoseBytesAreSetAside` in `internal/peer`.
