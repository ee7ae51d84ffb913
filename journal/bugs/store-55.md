# store-55: A former member never offered bytes that it had set aside with a vote

Status: fixed. It was found by the test of random faults that showed [store-50](store-50.md). No bytes were deleted.

**Found by.** A test of random faults, during the work on the fixes. Who wrote it was not recorded.

**How it showed.** A voter had missed a revision's proof, and its disk would not read the record of the proposal for some minutes. The bytes were set aside. It lost its seat, and the cohort had the proof and lacked the bytes. The disk recovered, and the bytes stayed aside.

**Cause.** A vote that was set aside is not taken back, so its bytes wait for their proof. A seated member gets that by reconciling, but a release asked only about the proposals in the index.

**Fix.** A release also asks the cohort about bytes that are only set aside, and takes the proof if a member has it. The copy is then a stray like any other, with a whole wait of its own. If no member has the proof, the bytes stay aside as before.

**Cost.** While such bytes stay, each sweep looks up their cohort and makes one survey for every 512 of them. `leave` still does not wait for them, but names them and exits with 1.

**Test.** `TestAFormerMemberOffersBytesThatItSetAsideWithAVote` and `TestBytesThatWereSetAsideWithAVoteGetAWholeWait` in `internal/protocol/peer/repair`.
