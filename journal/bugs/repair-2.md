# repair-2: One flipped bit in a proof made its holder forget the last bytes

Status: fixed.

**Found by.** The review from outside of `b1b6fac`.

**How it showed.** A bit flipped in the proof at the only holder of the bytes. The proof came back from a neighbour, and the revision was lost all the same.

**Cause.** The store dropped the whole row of a damaged proof, and with it the place of the bytes, which have their own checksum.

**Fix.** The row is set aside in a note, which outlasts restarts and rebuilds of the index, and keeps compaction away from the bytes. When the proof returns, they are checked against it and kept again. If the disk refuses the note, the log takes nothing else before it, so a restart finds either the note or the damage.

**Cost.** A file that holds such bytes is not compacted until the proposal is whole again or pruned. A former holder gets good bytes before it releases it ([repair-27](repair-27.md)).

**Test.** `TestAFlippedBitInAProofDoesNotCostTheLastBytes` in `internal/protocol/peer/repair`, and `TestTheBytesOfADamagedProofOutlastCompactionsAndRestarts`, `TestBytesAreNotForgottenWhenOneWriteFailsAsTheyAreSetAside` and `TestBytesThatAreSetAsideOnAFullDiskAreNotForgotten` in `internal/storage/store`.
