# store-55: A former member never offers bytes that it has set aside with a vote

Status: open. It was found by the test of random faults that showed [store-50](store-50.md). No bytes are deleted.

**How it showed.** A voter had missed a revision's proof, and its disk would not read the record of the proposal for some minutes. The bytes were set aside. It lost its seat, and the cohort had the proof and lacked the bytes. The disk recovered, and the bytes stayed aside.

**Cause.** A vote that was set aside is not taken back, so its bytes wait for their proof. A seated member gets that by reconciling, but a release asks only about the proposals in the index.

**Fix.** None is built. To take the vote back would change what a member that has reported a lost record shows to writers, which we could not show to be safe in the time left. The other way is for the release to ask about what is set aside too.

**Meanwhile.** If `leave` says that something is set aside, keep the store. Its bytes are used again if the peer is ever seated in that cohort.

**Cost.** None.

**Test.** `TestAFormerMemberOffersBytesThatItSetAsideWithAVote` in `internal/protocol/repair`, marked as expected to fail.
