# repair-27: A former holder deleted the last bytes, which it had set aside, against receipts for the proof alone

Status: fixed.

**Found by.** It was found during the work on the fixes, and who found it was not recorded.

**How it showed.** A disk would not read a stray's bytes for some minutes, so the store set them aside. The cohort had only the proof. The holder released the revision, and the bytes were gone when the disk was well again.

**Cause.** A revision whose bytes are set aside looks like a bare proof, for which receipts cover no bytes. To remove it also removed what was set aside.

**Fix.** Such a revision is not dropped. After the grace the holder fetches good bytes from the cohort, and then releases them like any others. If nobody has them, it keeps what it has.

**Cost.** A damaged stray is downloaded once before it goes. If nobody has its bytes it stays, and `leave` exits with 1 and names what is set aside.

**Test.** `TestBytesThatAreSetAsideAreNotReleasedAgainstReceiptsForTheProof` and `TestADamagedStrayIsReleasedIfTheCohortHasItsBytes` in `internal/protocol/peer/repair`.
